# B924: a record that was removed under a running member stayed lost

**Found by** an independent test of recovery, on real processes.

**How it showed.** The files in `/dev/shm` were removed, as systemd-logind does at a logout. Nothing warned. Later one member died and this one restarted, and the cluster stopped.

**Cause.** Writes to a file that has no name succeed. And a folder that had failed once was never tried again.

**Fix.** Each write first looks for the file's name, and the record is stored at least every 100 ms. A missing file or folder is made again. A folder that fails is tried every second, and meanwhile `status` says that a restart would count as a reboot.

**Cost.** One `lstat` for each sync. With three voters or more, `status` now fails where `--runtime-dir` is unusable, unless that is set to nothing.

**Test.** `steadyhand.TestARemovedRecordIsStoredAgainOrElseStatusSaysSo`, which fails without the fix.

**An independent attempt to break it** found that a folder was made again only once, so a second removal at that moment lasted. It is now made at each try (`node.TestARuntimeFolderIsMadeAgainAfterAFailedTry`).
