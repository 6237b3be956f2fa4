# B1003 to B1005: three faults in how the tools treat a folder

**Found by** an independent test of salvage, and of power cuts amid restores. None lost data, and no fix has a cost.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B1003 | After root's salvage was killed, the replica's own user could not start. | The file `lock` stayed, and was root's. | A new one is given to the folder's owner. | `vfs.TestRootLeavesNoLockThatTheFoldersOwnerCannotOpen` |
| B1004 | A sole member called a half-restored folder empty, and advised `init`. | Only opening the folder looked for the restore's marker, and a member that waits to be called does not open it. | Asking whose folder it is looks too. | `datadir.TestAFolderWhoseRestoreHadOnlyBegunDoesNotPassForEmpty` |
| B1005 | A salvage could not read a read-only mount, which is what a failing disk often becomes. | Every file was opened for writing. | A salvage opens them for reading. | `vfs.TestAReadOnlyFolderOpensNoFileForWriting` |
