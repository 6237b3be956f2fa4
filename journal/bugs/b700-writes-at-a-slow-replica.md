# B700: writes of etcd's client timed out at a replica that had become slow

**Found by** the referee's `caches` with 1,000 of etcd's clients at 30,000 commands a second, cut to 36 s and 200,000 keys. On a quiet 32-core machine `8f1d38b1` failed 13, 39 and 0 calls, all when the leader was held to 5% of a core.
`50d14c05` failed 17, 9 and 14, some of them under 10% loss too. Why only the later build failed under loss is not known.

**Cause.** A build that logged every slow write showed it. A replica can answer a write only when it has applied all that was logged before it, and a slow one applies at a tenth to a fifth of the speed.
So a write that was taken, or sent again to a new leader, 0.4 to 1 s into the fault needed over 5 s. [Forwarding](../forwarding.md) began later than that, and took back no write.
A profile of the starved replica gave 5% to applying, about 30% to its peers' messages, and most of the rest to sending clients away and closing their connections.

**Fixes, in the order tried.** These runs had two starved leaders and then a lossy one, on a machine so overloaded that p99 was over 250 ms before any fault. There was one run of each, so only the slow writes say much.

| Change | Failed calls | Slowest write, starved | Lossy |
|---|--:|--:|--:|
| None | 138 | timed out | timed out |
| A starved leader makes way for its goodbyes only once it knows its successor. One had learnt of it 1.3 s late. | | 2.8 s, at 20,000 a second | 1.1 s |
| The leader sends an accused laggard 100 heartbeats a second, and not one for each round of reads. New writes are forwarded after 200 ms of lag, or when starved. These two were not measured apart. | 19, 5 | timed out | 1.3 s |
| Writes already taken are hedged through the peers | 2 | 0.9 s | 1.3 s |

The last two failures were not slow writes at any replica, and were not traced. A further run, at 15,000 a second, failed none, and had no write of over 0.7 s. The fixes have yet to run on a quiet machine.

For the hedge, `forward` gives each ordinary write an identity in a session of its own, as a relay does. Two other ways were weighed, and not built. Sending a copy under the frontend's identity could run it twice, if the copy opened that session.
Only looking up its result at a peer leaves out the writes that a lagging frontend has yet to send.

**With authentication** there was at first no hedge, since a session has one user and the refusal of a token is not kept. Each user now has a session, as at a relay.
The refusal needed no new rule: an error is believed only if both copies end with it. The cost is that a write whose token is revoked just as its leader changes may end with an unknown outcome, and not the refusal.
`forward.TestEachUsersWritesAreHedgedInASessionOfItsOwn` and `steadyhand.TestUsersWritesThatAReplicaTookAsItFellBehindAreAnsweredAndRunOnce` fail without this. It was not run under load.

**Still open.** The hedge's cost at a healthy replica, which is a mutex twice and a second parse of a transaction, was not measured.
The change to making way has no test.

**Tests.** `forward.TestALaggingReplicaTakesNoWriteThatThePeersWill`, `forward.TestAWriteThatALaggingReplicaHasTakenIsHedgedUnderOneIdentity` and
`sim.TestAStarvedFollowerIsSparedMostRoundsOfReadsAndStillCountsWhenNeeded` fail without their fixes.
