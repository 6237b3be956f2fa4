# B34: with users, the last backup could not be taken

**Found by** an independent test of the operator's tools.

**How it showed.** With authentication on and the majority lost, `snapshot save --allow-stale --user root:...` timed out, and so did
`etcdctl snapshot save`.

**Cause.** Both log in with etcd's Go client. A replica that is cut off sent that client's logins elsewhere for ever, like calls that need a
quorum.

**Fix.** It sends a login elsewhere twice, in case another replica has a quorum, and then answers it by its own state, as it does for every
other client. The other calls that need no quorum were already let in.

**Cost.** None. A password that looks wrong is still sent elsewhere ([B92](b92-outdated-logins.md)).

**Test.** `steadyhand.TestRootTakesTheLastBackupWithoutAQuorum`, which fails without the fix.
