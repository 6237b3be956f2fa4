# B153: one client's large writes made another's lease expire

**Found by** an independent test of the core.

**How it showed.** Five replicas had a budget of 512 MiB and syncs of 200 ms. One client kept 24 puts of 1.4 MB in flight through four of them.
Another renewed a lease of 3 s every second at the fifth. Its renewals took up to 4.4 s, and the lease expired in four runs of five.

**Cause.** While the leader held `WindowBytes` unapplied, it dropped every batch whole, even one of only renewals. The fifth door learned of that only
when a later batch won the race for room, and then had to win it again. Ticks needed no room, so the clock ran on.

**Fix.** With the window full, the leader takes a batch's renewals and drops the rest. They have room of their own, an eighth of the window. A batch
that is left empty is logged too, so that its door learns what was lost. A batch that comes twice may now be logged once whole and once cut, so the leader
leaves a gap in an append only for a batch of the size that the followers hold. The simulator's seeds found that.

In four runs of 80 s no lease expired, and the slowest renewal took 0.7 s. Other writes still race for the window: a small put at the fifth door waited for up to 7 s, before and after.

**Cost.** The leader may hold an eighth of `WindowBytes` more, all in renewals and empty batches.

**Test.** `sim.TestOthersLargeWritesDoNotCrowdOutARenewal`.
