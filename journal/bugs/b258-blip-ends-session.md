# B258: a one-way fault of 2 s ended a session that required a leader

**Found by** an independent test of the fix for [B234](b234-blip-cancels-watch.md).

**How it showed.** For 2 s, packets to and from one follower's peer port vanished. Clients had a `concurrency` session and a watch, both under `WithRequireLeader`. With that follower as their only endpoint,
9 of 9 of etcd's Go clients lost their session, and with a password their watch too. So did the watches of 9 of 9 of this module's clients. With three endpoints and a password one session ended. On etcd nothing did.

**Cause.** B234 gave only streams of watches 4 s without a leader. Streams of renewals, the login before each stream, and this module's client still had 1 s.

**Fix.** Renewals and logins have the 4 s too, at a replica and a relay. So do watches, renewals and logins in this module's client. Nothing then ended after 2 s of that fault, with a password or without, nor after 8 s with one.

**Cost.** Those who require a leader hear 3 s later that there really is none. A stream of renewals that is not moved, such as another library's, stays that much longer at a replica that is cut off.

**Test.** `etcdapi.TestRenewalsAndLoginsOutlastALackOfALeaderThatFailsOtherCalls` and `client.TestRequireLeader` fail without the fix. The latter required the 1 s of a watch and a lease; it now requires that of a read,
and exactly 4 s of them, both as literal times. `client.TestALoginThatRequiresALeaderWaitsAsLongAsAStream` fails without the grace of a login. `etcdapi.TestALoginThatRequiresALeaderIsPassedOnBeforeItIsRefused` waits for the longer grace before it begins.
