# B1161: while reads took a second, no login was confirmed, and leases expired

**Found by** a test of the fix for [B201](b201-renewals-in-step.md) on real processes. The bug is older.

**How it showed.** Of three replicas one was cut off, and the others were 0.3 s apart each way. 24 of etcd's Go clients had a password, two endpoints and a lease of 15 s. All lost it while users were off, and 14 with users on.

**Cause.** A login gave a quorum one second to confirm the users. After that a replica does not say that users are off, so the client began again, and never got to open a stream. With users on it gives a marked token, for which no replica steps aside.

**Fix.** A login waits for half of its time, so up to 5 s, as long as its replica has a leader and is neither cut off nor lagging. No lease was then lost.

**Cost.** A login at a cluster that has a leader but completes no read takes that much longer.

**Test.** `login.TestALoginWaitsForASlowQuorumUnlessItsReplicaIsCutOff` fails without the fix.
