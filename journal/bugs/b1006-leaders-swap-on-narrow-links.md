# B1006: leaders keep changing when large writes overload every link (open)

**Found by** an independent test of the detours round slow links.

**How it showed.** Every replica's link was narrowed to 200 Mbit/s, both ways, under puts of 1 MB. The term reached 36 in 32 s, and 38 in 24 s. With `cae2f07e` it reached 18 and 34. Many calls failed with both.
With links that were narrow from the start, and only outwards, the leader changed once.

**Cause.** Not traced. Most changes were for a link that was full at less than it had carried before.

**Fix and test.** None yet.
