# B142: transactions with large requests waited for each other for good

**Found by** an independent test of the fix for [B125](b125-unused-promises.md), which caused it.

**How it showed.** Of 200 transactions sent at once, each with a put of 1 MB and a get of 4 MB in its other branch, about 30 hung until their deadline.

**Cause.** One that had failed, and found no room for its response, waited for room while it was still charged for its request. Together those requests filled the room.

**Fix.** Only a request of up to 16 KiB takes that path. A larger one has room promised first, like any other write that returns keys.

**Cost.** Such transactions are under the limit of [B21](b21-response-bursts.md) again, and one with a response of several megabytes can end with `DataLoss`, as in B125.

**Test.** `etcdapi.TestSwapsWithLargeRequestsDoNotWaitForEachOther`.
