# B270: a replica that had to catch up ended the watches and waits of clients that do not resume them

The pause that this entry describes, and its tests, have been replaced by [forwarding](../forwarding.md). Of what remained, only the case of a fragmented revision still does.

**Found by** an independent test of the clients.

**How it showed.** A follower was paused while more than the log's tail was written. On waking it copied the state. A Python watch, a JSON watch and a waiting JSON Lock failed with "this replica is not serving". etcd kept all three.

**Cause.** A replica that stopped serving ended every stream, whatever the reason, and soon closed the connections. Only etcd's Go client and ours are known to resume.

**Fix.** If the reason is that it must catch up, also when its disk keeps it behind ([B269](b269-hung-follower-freezes.md)), the streams of other clients are paused (`watch/pause.go`). Each watcher keeps only its next revision, and afterwards goes on from there as a watch does that our client has moved:
it has every event once, or ends as compacted. A wait for a lock is such a watch, and repeats a step that was turned away meanwhile (`etcdapi/stay.go`). The connections get GOAWAY as before, but are not closed under those calls.

The streams end as before if the replica stops, leaves, must be confirmed again or meets another history, or if the history's ID has changed by the time it serves again. So none outlives an accepted risk. A restore ends the process. Unlike the attempts in
[B245](b245-bump-spares-watch.md), nothing is inferred from a request's revision: the replica keeps the very stream.

**The first fix was incomplete,** as an independent test of it showed.

- 59 of 2,600 waiters for a lock or an election still failed, when their read was waiting as the copy began. A replica refuses its reads before it publishes that watches are paused, so the wait went by the old status.
  It now asks for a fresh one before it gives up, which takes at most 250 ms. Then 0 of 1,400 failed.
- Each of 30 observers of an election without a leader ended, if one came during the copy. `Observe` opened a second watch for that leader before the server took calls again. A fix kept the first watch, but [lost values](b297-observer-misses-values.md), and was undone.
  So those still end, and `etcdapi.TestAnObserverHearsOfALeaderThatCameDuringAPause` is expected to fail. An observer that has heard of no leader now also repeats its read after a compaction.

**What remains.** A stream also ends if the replica has not caught up in a minute, or if it is blocked when the pause begins: its client has a backlog to read, or part of a fragmented revision, or a creation is waiting for current users.
`watch.TestAFullStreamOutlastsAPause` shows that. An `Observe` ends if the pause begins between its read and the opening of its watch, since reading again could skip values in silence:
`etcdapi.TestAnObserverOutwaitsAPauseThatBeginsBeforeItsWatchOpens`. That was not seen on real processes. Streams of renewals and unary calls are sent away as before.

**Cost.** A client in another language that does resume by itself now waits for the copy, for up to a minute, as it would on etcd, where it used to move at once. A connection that ignores GOAWAY stays open for as long as any such call of its time does.

**Test.** `steadyhand.TestAWatchAndAWaitThatNobodyResumesOutlastACopyOfTheState` fails without the fix. `TestAWatchDoesNotOutlastACopyFromAfterAnAcceptedRisk` guards the exception, though its watch ends before the history's ID is compared.
`watch.TestWatchersGetEveryEventOrACancellation` now pauses the hub at random.
`etcdapi.TestAWaitStaysThoughItsStepIsRefusedBeforeThePauseIsPublished` and `TestAnObserverOfNobodyOutwaitsARefusalAfterACompaction` fail without the later fixes.
`watch.TestAPausedWatchOutlivesACompactionThatTookNothingOfIts` fails unless a paused watcher counts as moved.
