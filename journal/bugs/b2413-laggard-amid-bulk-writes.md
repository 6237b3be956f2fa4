# B2413: a laggard does not catch up while writes take half of every link

**Found by** simulations of [standbys](../feeding.md#why-standbys-raise-p99-on-busy-links), and repeated after [B2343](b2343-slow-catch-up.md)'s fix. **It is open.**

**How it shows.** Five replicas with links of 1 Gbit/s take about 60 MB/s of writes. A follower that was paused for a second or two is still behind 8 to 11 s later. No command fails, but the cluster has room for one fault less, and p99 is 30 to 36 ms against 16.

**Cause.** A laggard has one donor at a time. Each follower already sends about as much as is written, so its link has no more than that to spare. The three followers together have three times as much.

**Tried.** [The demand](../catch-up-demand.md) gives the catch-up half of its donor's link, which is still no more than the writes. More would slow the writers for the sake of one replica.
`status` says that the catch-up is not gaining.

**What would fix it.** The laggard could fetch from several donors at once. Or it could go on taking the frontends' copies of new batches, so that its donor sends only the gap. Neither was built.

**Test.** `scenario.TestALaggardCatchesUpWhileWritesTakeHalfOfEveryLink` is expected to fail.
