# Pools of watches

**Problem.** A relay merged only streams that had one watch and one credential. A worker has two watches on one stream, a shared key and its own, so in a real fleet nothing was merged.
Each worker had a stream at a replica, a progress request every 2 s, and a copy of each change of the shared key. The relay looked at every stream ten times a second, which in a profile at
15,000 workers took 0.53 s of 8, nearly a quarter of its loop, in pauses of 7 ms. At a verdict it moved all of a replica's streams in one pass, and again at the next.

**Options.** Only the last was built. The others were reasoned about.

| | Why not |
|---|---|
| Keep a stream for each worker, and send a change's bytes once for each link | A replica's work for a change, for progress and for a move still grows with the workers. |
| One stream at a replica for each distinct watch | A progress notice needs one revision for all of a client's watches. Busy streams may never agree on one. |
| One stream for the whole relay, from each watch's creation | A watch that catches up holds back everybody's progress, and one busy watch fills the only window. A move is all or nothing. |
| The relay checks permissions itself | It would need the users, and the keys that seal tokens, in step with the events. |
| End shared streams at any change of users, and check everyone again | A fleet that adds and removes users all day would never rest. |
| **Pools of 512 watches, joined after catching up, with guards** | |

**Choice.** A stream starts alone, so a replica answers its requests exactly as it would directly. When it has rested, its watches are asked for again on a pool's stream, by the code that moves them.
At the next answer to a progress request all of the pool's watches are at one revision, so those that are alike can be merged with no reasoning about positions, which the old merging needed.

A pool is the unit of everything else: one progress request, one timer, one slice of a fan-out, one step of a move. Its progress is applied to a watch's cursor only when that is next used.

**Permissions.** A watch at a replica may now have a credential of its own. A merged watch leaves a *guard* there: a watch of the same range, with its client's credential, that filters out every event and is in no index.
The replica already checked all of a stream's watches after any change of users, before sending anything more. So a revocation ends the pool's stream with nothing leaked, the relay asks for all again,
guards first, and the one that is refused goes back to a stream of its own, where it ends as before. A guard costs a replica about 500 bytes, and nothing for an event. A revocation costs one pool's move.

**Isolation.** Whoever might hold up a pool leaves it: by asking for a watch, by not reading, or by getting many events that the others do not. It waits twice as long each time before it joins again.
Streams with the same busy watch pool with each other. A pool of several users counts against the relay's connection, since a replica delivers at each party's own pace.

**Pace.** Moves go at a fixed rate, and not against a window of unanswered requests: a refusal waits for a quorum, so strangers could have held such a window shut. A pool stays where it is until its turn,
so a verdict that is withdrawn moves nothing more. Leaving a replica that is only slow has a second, much slower bucket.

**Traps.**
- A replica drops a progress request while its stream has no watch. A pool that lost its last watch just as another joined would have waited for ever. So a pool is joined only while the replica has one of its watches.
- Joining asks for a watch again, which an expired token can do only with a receipt. A stream without one stays where it is. So tokens are not merged in the first of a chain of two relays.
- Two equal watches of one stream would get an event one after the other, though the first may fill the stream. Such a stream is not pooled.

**Gain.** The commit alone against its parent, alternately, three runs each, on a busy 32-core machine. 60,000 workers, 50 to a connection, had two watches each through four relays, and the shared key changed every 5 s. Every event was checked.

| | Before | Pools |
|---|---|---|
| p99 of a renewal, ms | 703, 295, 351 | 60, 71, 92 |
| A change reaches 99%, ms | 951, 418, 644 | 176, 192, 218 |
| The relays' cores | 2.7, 2.9, 2.5 | 2.5, 2.3, 2.1 |
| The relays' peak MiB | 2,586, 2,609, 2,722 | 1,964, 2,002, 1,955 |

A resting worker's two watches take about 0.7 KB of a relay's heap, where they took 1.4. `feeds.BenchmarkAChange` passes a change on in 58 ns a worker, without the sockets.
Busy watches are no slower, within a noise of 50%: 500 of one prefix, by either client, and 5,000 of their own keys.

40,000 workers on four relays then lost no event, call or lease through two slow replicas, a killed relay, a reconnection of all and the death of half, in one run on that machine.
**Reconnection still stalls them:** 99% had their watches back after 3.5 s, and renewals, which this pace does not hold up, took 2.8 s. The load's own processes were short of CPU then too.

Reusing the buffers of a link's batches cut what they allocate, from a relay's start to 8 s into the load, from 61 MB to 6. Those were single profiles, with 15,000 and 10,000 workers.
Spacing a link's writes was not tried: they are 9% of a relay's time, and a timer would add up to a millisecond to a call.

**Cost.** Each lasting watch is created twice. For the millisecond that joining takes, a `Compact` can end it, as it can any watch that moves, if that removes an event which it needs.

**Tests.** `feeds.TestNoEventReachesAUserWhoMayNotReadIt` revokes users at random among moves, joins and slow readers. Of its 100 seeds, 24 fail without the guard at a merge, 83 without guards at a move,
and 84 if a guard's refusal is ignored. `relay.TestWatchesOfDifferentUsersAreMergedAndEachCanBeRevoked` has real processes and tokens.
`feeds.TestARestingFleetCostsTheReplicasNothingForEachWorker`, `TestWatchesLeaveASlowReplicaAtABoundedPace` and `TestBusyWatchesDoNotShareAFeedWithQuietOnes` fail without the slices, the second bucket and the eviction.
