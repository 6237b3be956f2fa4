# B295: since B269, a brief stall of a follower's disk fails calls that used to wait

**Found by** an independent test of the fix for [B269](b269-hung-follower-freezes.md).

**How it shows.** Under 10 MB/s of puts a follower's disk hung for 18 s, so that its backlog was full for the last 4.5 s. From 1.5 s into that, python-etcd3's `lease.refresh()` failed, JSON puts and serializable reads got 503,
and a backup ended, in 3 runs of 3. Before that fix no call failed, and the slowest took 4.7 s. In one run on etcd the renewal and the backup succeeded, though puts and reads timed out. So this breaks promise 8. Nothing is lost.

Also, a change of leader puts such a replica back in service for 1.5 s, with its old state, and it takes puts that time out.

**Cause.** A replica that its disk has kept behind for `leftBehindAfter` stops serving, and that turns away clients with no other endpoint too. `noteLeftBehind` begins its count again whenever no leader is reported.

**Fix.** Such a replica [forwards](../forwarding.md). `noteLeftBehind` now ends its count only when no quorum is ahead, whoever leads. A backup still ends, since it is of that replica's own state.
B269's fix stays, since the old bug was worse: in a longer hang, 4 of 12 sessions with every endpoint ended without it, and none with it.

**Test.** `sim.TestAFollowerServesThroughABriefStallOfItsDisk`, `sim.TestAChangeOfLeaderDoesNotPutAShortDiskBackInService` and `steadyhand.TestAReplicaThatIsBehindForwardsAsItsClients`.
