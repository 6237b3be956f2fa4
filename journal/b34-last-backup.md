# B34: with users, the last backup could not be taken

**Found by** an independent test of the operator's tools.

**How it showed.** With authentication on and the majority lost, `snapshot save --allow-stale --user root:...` timed out, and so did
`etcdctl snapshot save`.

**Cause.** Both log in with etcd's Go client. A replica that is cut off sent that client's logins elsewhere for ever, like calls that need a
quorum.

**Fix.** It sends a login elsewhere twice, in case another replica has a quorum, and then answers it by its own state, as it does for every
other client. The other calls that need no quorum were already let in.

**Cost.** A client that has no other replica to go to may now be told that its password is wrong by one that has not heard of a new one.

**Test.** `steadyhand.TestRootTakesTheLastBackupWithoutAQuorum`, which fails without the fix.
