# B319: the data folder's lock did not cross hosts

**Found by** reading. Linux passes the `flock` of a file to an NFS server, but keeps that of a folder local. Two hosts could so write one log.

**Fix.** A file named `lock` is locked as well. The folder's own lock stays: it works on a disk with no room for a file, and survives the file's deletion.
Whoever made the file removes it, so that a refused command leaves the folder as it was.

**Test.** `TestAFolderIsLockedThroughAFile` holds only the file's lock, as another host would. It has not been tried on a real NFS mount.
