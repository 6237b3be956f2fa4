# B900: a save that lost a write said "Saved"

**Found by** an independent test of the operator's tools.

**How it showed.** The backup's disk was full for a moment. `snapshot save` exited with 0, and replaced a sound backup with a file that could not be restored.

**Cause.** The command writes the file from inside a reader, which returned the write's error beside a full count. `io.CopyN` drops an error once it has all its bytes.
The sum was checked on the stream, and not on the file.

**Fix.** `snapshot.WriteFile` remembers its first failed write, and renames nothing after one, whatever its caller returns. Saves, scheduled backups, exports, salvages and endorsements all go through it.
Restores and imports write through the checkpoint and the log, whose every error is returned at once, and leave the folder marked until the end.
The other uses of `io.CopyN` and `io.ReadFull` read from sources that write nothing. The folder of scheduled backups was made without a sync of its parent, and now has one.

**Cost.** None.

**Test.** `snapshot.TestAFailedWriteReplacesNoFileThoughItsErrorIsDropped` fills the disk at every byte in turn, and fails without the fix.
`steadyhand.TestNoToolSaysThatItIsDoneAfterAShortWrite` does so for each tool, at many sizes.
