# B248: a replica whose btrfs disk filled just after a restart crashed with SIGBUS

**Found by** a review of the code, and then shown on real processes.

**How it showed.** A replica with its folder on btrfs restarted while there was no leader. Another program filled the disk, and a leader came. The replica died of SIGBUS, in 3 runs of 3, where it should have waited for room. No data was lost.

**Cause.** While a replica applies the entries that were in its log at the start, it notes each command in the mapped file `applying`, so that the next run can name one that kills it.
The file is written before it is mapped, which reserves its block on most file systems. One that copies on write needs a new block each time that the page has been saved, and can report a want of room only by a signal.

**Fix** (`node/culprit.go`). A fault in that write becomes an error. The replica says so once, removes the file, which might blame the wrong command, and goes on without it.
In the same case it now says that its disk is full, and serves once there is room. No other file is mapped.

**Cost.** If that run is then killed while it replays, the next cannot name the command.

**Test.** `node.TestAFaultInTheMappedFileEndsNoRunAndBlamesNoCommand`, which raises the same signal by truncating the file.
