# B2305: a sidecar closed the only connection that had a write's result

**Found by** an independent test of sidecars, on real processes. A worker took 5 MB of jobs by a delete with `prev_kv`, and the replica that was answering paused for 1.5 s. In 18 batches of 30 the jobs were deleted, and the worker got `DataLoss`.

**Cause.** The cluster keeps no result over 2 MiB. The connection that carried it lost races meanwhile, was judged slow, and was replaced. The Go client had three rules against that, and the relay none.
It kept a link once a large frame began or a copy had found no result, and it went on reading a link that it had replaced.

**Fix.** One rule in `routing`, for both. The owner *retains* a call whose result may exist nowhere else, and no connection with an unanswered copy of it is closed for a better one. The Go client now reads an abandoned link only when it has closed that itself, to be rid of an unwanted answer.

**Cost.** A slow connection stays open, with no new calls, until its retained writes have ended. One that is silent for 5 s is still closed, so a longer pause loses the result, with the same error.

**Test.** `wholenode.TestAConnectionThatHasAWritesOnlyResultIsKept` plays one scene for the Go client and for a sidecar. Without the fix the sidecar lost three results of three.
