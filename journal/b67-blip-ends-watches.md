# B67: a follower's brief cut-off ended quiet watches as compacted, and failed other clients' reads

**Found by** an independent test of the etcd API.

**How it showed.** A follower lost its peers for 600 ms. Quiet watches and `Mutex.Lock` calls of etcd's Go client failed with "required revision has been compacted". All of 50 plain gRPC readers had a read fail.

**Cause.** The replica ended watch streams so that they would move, and the client resumed each from its last event, however old. It also recalled the reads of every kind of client, though only the Go client repeats them.

**Fix.** A stream that is to move asks for a progress notice, and ends right behind it. If none comes, because a watch lags, the stream stays. The same holds when a client is sent away, and when the replica sheds, though that
waits only 0.5 s. A replica that stops serving, to catch up, leave or stop, also ended its streams without a word, and now sends the notice to those that are up to date. A cut-off recalls only the Go client's calls.

A watch was still compacted if the others compacted past the cut-off replica's revision before it had resumed: 22 to 40 of 90, with a follower cut off under frequent compactions. etcd 3.7.4 lost none, since its streams stay where they are, silent.
The cut-off replica can announce no later revision, and etcd's client resumes with the very request that begins a new watch. But the others know about where that replica stood. Each now keeps, for every peer that is silent, stuck or slow, and for 5 s afterwards,
the revisions between which it may have been (`replica/trail.go`). A watch of etcd's Go client that starts there counts as resumed, like one that our client or a relay has moved: it ends only if an event that it needs is gone.
None of 90 is now lost, whether a follower or the leader is cut off, both ways or one, for 0.7 s or 5 s.

A watch still ends as compacted if its key was written twice, and compacted, in the moment before it resumes. The first event then no longer exists.

**Cost.** A program may see a progress notice that it did not ask for. While a member is in trouble, a new watch that starts where it stood may be served where it would have been told of a compaction, as on etcd at that member. It misses no event.

**Test.** `watch.TestAClientThatWillResumeIsToldHowFarItHasGot`, `etcdapi.TestAWatchThatIsMovedResumesFromWhereItHadGot` and `TestBeingCutOffFailsNoCallOfAClientThatWouldNotRepeatIt` fail without the fix.
So does `steadyhand.TestAQuietWatchOutlastsACompactionThatItsCutOffReplicaMissed`, with real replicas. It replaces a test of that name in `etcdapi`, which had no store and required the client to resume from after the compaction, as no replica could truthfully tell it to.
`watch.TestOnlyAWatchThatMayHaveMovedIsExcusedACompaction` holds the rest to etcd's rule.
