# B91: logins hung at a replica that was reading its folder

**Found by** an independent test of the operator's tools.

**How it showed.** With passwords on, a third of `etcdctl`'s calls timed out while one follower restarted with three million keys.

**Cause.** A login asked the loop for the users, and the loop does not run until the folder has been read.

**Fix.** Until the loop runs, logins and checks for root are refused as not serving, so clients go elsewhere. Of the same kind: an
`accept-risk` waited for the loop too, and was carried out even if its caller had given up. It is now refused before the loop runs, and
dropped once its time is over.

**Cost.** None.

**Test.** `node.TestNothingWaitsForALoopThatHasNotStarted`, which fails without the fix.
