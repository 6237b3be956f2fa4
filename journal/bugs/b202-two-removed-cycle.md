# B202: watches went round in a cycle beside two removed members

**Found by** an independent test of the fix for [B145](b145-watch-in-step.md), which caused it.

**How it showed.** Go clients of etcd's had a password and three endpoints, two of them removed. 4 to 6 of 20 had a watch with no creation and no error for 15 s.

**Cause.** A removed member passed on every other call, and counted logins and streams together. Two of them could fall into a cycle in which no stream reached the healthy member.

**Fix.** Logins are counted by themselves, and a member that gets a stream after a login elsewhere leaves the client's rotation ([B201](b201-renewals-in-step.md)). All of 2,143 watches then began.

**Cost.** See B201.

**Test.** `etcdapi.TestAReplicaThatCannotServeTakesNoTwoLoginsInARow`, which fails without the fix, and that of B201.
