# B294: a follower on a narrow link fetched each large entry twice, and did not catch up

**Found by** an independent test of the fixes for hung disks.

**How it showed.** What reached one follower was limited to 10 Mbit/s, and one put of 800 KB came each second, beside small ones. After a pause of 3 s its link stayed full and its lag grew, in 4 runs of 4.
Its linearizable reads and puts timed out, and sessions there ended. Nothing was lost. With the same bytes in values of 100 KB it caught up.

**Cause.** A piece was awaited for four times as long as the last had taken, whatever their sizes. A piece of small entries comes at once, so the large one after it was given up and asked for again. The next small piece undid the doubled wait.

**Fix** (`replica/puller.go`). A piece of entries is also awaited for twice as long as the last took that had an entry of over half of `BatchBytes`. That is forgotten once the replica has caught up.
In one run of the same case it then caught up in 18 s, and no call there timed out. Five sessions still ended, within a second of the end of the pause.

**Cost.** After such a piece, a lost fetch takes that much longer to be noticed. An entry can still cross twice if it is the first large one of a catch-up, or over twice as large as the last.

**Test.** `sim.TestAFollowerOnANarrowLinkCatchesUpAmidLargeAndSmallEntries` fails without the fix.

**Still open,** by a last independent test. With puts of 10 KB at 2 Mbit/s, or 120 KB at 5, the follower still stalled or fell behind, as on earlier versions. The leader may seem absent behind a piece, so that the fetch is dropped.
No fix was tried. `sim.TestAFollowerOnANarrowLinkCatchesUpAmidSmallerEntries` is expected to fail, but is not known to have the same cause.

**Since closed,** by [streaming against credit](../link-estimate.md). The test that was expected to fail passes.
