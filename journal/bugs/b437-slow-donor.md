# B437: a copy never ended if a piece was slow to make

In `TestRaisedLimitsOnRequestsHoldEverywhere`, with `-race` on an overloaded machine, a copy with 10 MB values stood at
340 KB for two minutes. Both donors' state loops kept stalling for up to 600 ms, and the verdict "slow" passed between them.

The first guess was that the fetcher's patience never grew enough. With a real fetcher and real donors on a model clock
(`TestACopyGoesOnHoweverLongAChunkTakesToMake`), silence alone stopped nothing at 500 ms a chunk. Three other cases brought no chunk:

- Making the chunk got its donor judged slow, so the fetcher left at once for the other, which then fared the same. This fits the log best.
- Making it left the donor unheard, with the same result.
- It took longer than `maxSilence`.

No size limit is involved: a lane that is not full takes a message of any size, and a frame may have 256 MiB.

[A race between donors](../donor-race.md) has since replaced this fix. No stream was abandoned within a grace. That is zero until a fruitless stream is answered after it was given up, then doubles
each time that happens, and is forgotten once the replica has caught up. A donor answers a superseded export with an empty piece,
so that the fetcher learns of it. To double at every abandonment would be simpler, but a long partition would then leave a long wait.
It applies only to copies of the state: for the log it let a pause lengthen the wait, which a test forbids.
The cost: a donor that dies later in that catch-up is awaited for the grace.

In one run of the first test afterwards, at a load of 60 on 32 cores, the copy took 6 s and abandoned 5 of 8 fetches. The test still failed:
a 10 MB put over gRPC got "request timed out" before the copy, as it had in the first log. That was [B630](b630-large-write-stops-every-leader.md).
