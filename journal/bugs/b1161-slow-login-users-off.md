# B1161: while users were off and reads took a second, no login ever ended

**Found by** a test of the fix for [B201](b201-renewals-in-step.md) on real processes. The bug is older.

**How it showed.** Of three replicas one was cut off, and the others were 0.3 s apart each way. All 24 of etcd's Go clients that had a password lost their leases of 15 s, and their watches fell silent.

**Cause.** A login gave a quorum one second to confirm the users. After that a replica gives a marked token, but does not say that users are off, so the client began again, and never got to open a stream.

**Fix.** While users are off, a login waits for up to 10 s, as long as its replica has a leader and is neither cut off nor lagging. No lease was then lost.

**Cost.** Such a login may stay at a slow replica for longer. **Left:** by reading, with users on such slow logins get marked tokens, for which a cut-off replica does not step aside.

**Test.** `login.TestALoginWaitsForASlowQuorumToSayThatUsersAreOff` fails without the fix.
