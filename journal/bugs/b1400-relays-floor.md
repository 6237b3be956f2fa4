# B1400 to B1402: a relay forgot its floor too often, and once too seldom

**Found by** a review of [B1050](b1050-watch-before-own-write.md)'s fix, and then staged on real processes. The *floor* is the highest revision that a relay has answered with. A watch from now begins after it.

| Bug | How it showed | Before | After |
|---|---|---|---|
| B1400 | A follower was cut off just before a put through a relay. Another link of the relay then connected, and watches from now showed that put. | 8 of 48 watches, and none of 48 with no connection | none of 48 |
| B1401 | Every folder was put back from a copy within seconds, under a chain of two relays. A new watch at the second was created at revision 102, and missed a put at 4 with no error. | 3 of 3 runs, but not one that was down for 10 s | none of 3 |
| B1402 | As B1400, but every link is reset. | not run | 1 of 48, until [the floor was deleted](#b1402-the-floor-is-deleted) |

**Cause.** A floor from before a cluster was put back hides events, so the relay forgot it at each new connection. That is too often, since a link that has lasted shows that the cluster has too.
It is also too seldom, since a link to another relay outlasts the cluster. `cae2f07e` has no floor, and so lacks B1401.

**Fix** (`feeds.Set.Shown`). Each link keeps the revisions that were shown during its time, and the floor is the highest. A link loses its own when its far end stops serving, or if it is silent or has no leader when another connects.
A replica's own floor ends with its process, and Steadyhand's client [checks its floor](b143-watch-after-rollback.md), so neither has these faults.

**Cost.** A machine that vanishes without closing its connection keeps the floor until it counts as silent, after 2.5 s. A cluster that was put back and served again within that time would meet the old floor. That became B1421, below.

**That left B1402.** Once every link has broken off, a relay cannot tell a replica that lags from a cluster that was put back. To keep the floor loses events, as B1401 did, where to forget it shows a true event from a moment too early.
Only a linearizable read can tell. A relay would have to hold each creation for one, with its client's credential, and could not while there is no quorum. That was not built. A watch that names its revision is not affected.

**Tests.** `feeds.TestAWatchFromNowBeginsAfterWhatAnotherReplicaHasAnswered` and `TestAWatchFromNowMissesNothingOfAClusterThatWasPutBack` each have a case that fails without the fix.
`TestAWatchFromNowBeginsAfterAWriteThoughALinkHasJustConnected` is expected to fail.

## B1421: a half-open link kept the floor

**Found by** an independent attempt to break that fix. Every folder was put back, and served again within 2.5 s, while one link stayed half open. The relay's new watches missed events for 5 s.
Those of a relay behind it still did after 14 s, since the first never said that it had stopped serving.

**Fix.** Once a link connects, the floor of each other one counts only after its next notice. A link to a relay has no floor, which replaces the rule about a far end that stops serving.
The first change alone mended only the first relay. With both, no watch missed an event in four runs, two of them with a half-open link.

**Cost.** B1402 is wider: it also shows for up to a second after a link connects, and behind several relays. B1400's case now has 3 early watches of 48. A true event that comes early was judged better than one that is lost.

**Tests.** The case "one is half open", which failed without the fix, and `feeds.TestAWatchFromNowMissesNothingOfAClusterThatWasPutBackBehindAnotherRelay`. The case "a link connects" has moved to B1402's test.

## B1402: the floor is deleted

Three fixes had each moved the error between "too early" and "lost", because a relay cannot know whether a revision that it remembers is still of this cluster. So it now remembers none, and the fixes and tests above are gone.

**Fix.** The relay marks each watch from now as linearizable (`api.MarkLinearizable`). The replica holds the creation until a linearizable read has passed, and then creates it at its own revision.
Replicas already had that wait, for a creation that their users might be too old to allow. This also covers what no floor could: a relay that has restarted, and a client that changes relays.

| Option | Why not |
|---|---|
| The relay reads, and sends the revision as a floor | A read needs a credential. One for each user cannot be shared by a crowd, and an expired token's receipt allows none. The creation would also be a round trip later, so a client that writes without awaiting it would often miss its own write. |
| Keep one floor for good, and read only if a replica is below it, as Steadyhand's client does | It is free as a rule, and needs no quorum. But it has the same trouble with credentials, and a restart forgets it. |
| Make every watch from now linearizable, at replicas too | etcd creates one without a quorum, and a replica's own floor is sound, since it ends with the process. |

**A crowd.** A holder's streams share one read for each step of the state loop, and all reads that are waiting share one round. So the rounds are bounded by time, and not by the number of watches.
In the test 1,000 creations make one read. These are three alternate runs of three replicas and a relay, on one busy machine's loopback:

| | `dd9a6d4a` | Now |
|---|--:|--:|
| One creation at a time, median | 0.37, 0.34, 0.51 ms | 0.63, 0.67, 1.00 ms |
| 20,000 streams with a watch each | 1.29, 1.39, 1.46 s | 1.25, 1.26, 1.28 s |
| The same with 13 each, of which about 197,000 fit one address's share | 2.66, 2.19, 1.96 s | 2.64, 1.84, 2.47 s |

**A fault of the first version.** A replica ends a stream whose waiting requests overrun its room, and the relay sent the next replica the same ones. So 500 watches with keys of 16 KiB on one stream were never created.
A creation now follows fewer unanswered ones, the longer its keys are (`feeds.TestWatchesOfLongKeysDoNotOverrunAReplicaWhileTheyWait`).

**Cost.** Each such creation takes a round longer. With no quorum it waits, where etcd would create it and have nothing to send. A replica that is cut off ends the stream, and the relay takes it to another.
A replica of `dd9a6d4a` ignores the mark, so beside a new relay it can begin a watch early, as etcd can after a change of member. A replica that forwards its clients' watches still names its own floor, and needs no read.

**Tests.** `feeds.TestAWatchFromNowBeginsAfterEveryAnsweredWrite` fails without the mark. It replaces the floor's tests, and those of replicas that ignore a floor, which are older than `dd9a6d4a`.
`feeds.TestAWatchThatNamesItsStartOrItsFloorNeedsNoQuorum` and `state.TestACrowdOfLinearizableWatchesSharesABarrier` guard the costs.

## An independent attempt to break it

Real processes ran with one relay and with a chain of two, and each of 200 watches followed an acknowledged put.

- **With this program throughout, no watch began early.** But two in five missed a put that followed the creation at once, which is [B1700](b1700-watch-misses-the-next-write.md).
- **A new relay before replicas of `dd9a6d4a` is worse than an old relay.** 12 to 18 watches of 200 showed the earlier put, against none. The upgrade guide had said that relays may go first. It now has them go last, and come back first.
- **With two replicas of three frozen for 15 s,** creations at both relays waited, and were answered as the replicas resumed. None failed, and an older watch was not ended. At a replica, and at an old relay, a creation needs no quorum.
  So a client that gives a creation a deadline fails where it would not on etcd, and promise 8 now says so. Creating it at once would be B1402 again, since a relay cannot tell a lost quorum from one that it does not reach.
- A replica's own forwarder was only read. It names its floor, which forwarded answers raise, so it never needed the relay's.
