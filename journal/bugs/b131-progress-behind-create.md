# B131: A relay dropped a progress request behind a stream's first watch

**Found by** an independent test of the fix for [B68](b68-moving-streams.md).

**How it showed.** A progress request that was sent without waiting for `created` was never answered.

**Cause.** A stream without a watch gets no answer, and a watch that was being created did not count.

**Fix.** The request waits until the creation is answered.

**Cost.** None.

**Test.** `feeds.TestAProgressRequestBehindTheFirstWatchIsAnswered`.
