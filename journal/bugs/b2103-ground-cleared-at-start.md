# B2103: a replica could touch gigabytes as it started

**How it showed.** In [some starts](../final-measurements.md#a-spike-of-memory-at-the-start), one replica with 5 MB of values had 712 MiB resident for about ten seconds. Once collections were made rarer, that became 2,681 MiB.

**Cause.** A replica finds the addresses that its heap will grow into by allocating them once, and freeing them. Go leaves fresh memory untouched, but it clears all of an allocation that begins in a page that has been used.
Whether it does depends on what the start had freed by then.

**Fix.** The allocation is a `strings.Builder`'s, which is never cleared.

**Test.** `heap.TestAGroundThatBeginsInUsedMemoryIsNotTouched` failed 9 runs of 20 without the fix, and none of 80 with it. A model that did not write the fix read it and repeated two runs of [the final check](../final-check.md#after-the-last-two-fixes), which were clean, but the lab's runs were not repeated.
