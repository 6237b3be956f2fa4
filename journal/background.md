# One budget for background work

**Checkpoints, backups, catch-ups and huge reads share one rate, which is cut as clients' writes are delayed.** A checkpoint was the suspect for twelve seconds in which p99 lay between 9 and 17 ms, against 5.3.
**We could not make one do that:** it added 0.3 ms to the median, and at most about 1 ms to p99. The cause of those seconds is still unknown.

## Does a checkpoint move p99?

Twelve seconds is about what a whole checkpoint of 2 GB takes at full load. A plain run could not settle it, since other work on the machine moved p99 between 9 and 30 ms.
So a throwaway build checkpointed without end, and all five replicas switched together every 300 ms between eight ways of doing so. It ran once, at 60,000 writes a second on 1 GB, with the disk in memory and the old pacer.
These are the ranges over the four followers of the time from taking a write to answering it, with about 45,000 writes in each figure ([the run](data/background-phases.txt)).

| Who checkpoints | p50, ms | p99, ms |
|---|---|---|
| Nobody | 3.85 to 3.94 | 9.0 to 9.8 |
| All | 4.12 to 4.26 | 9.0 to 10.1 |
| The leader | 3.77 to 3.93 | 9.5 to 10.2 |
| The followers | 4.07 to 4.19 | 10.2 to 10.7 |
| All, in pieces of 64 KiB and not 256 | 4.05 to 4.16 | 10.2 to 11.1 |
| All, with nothing written | 4.07 to 4.23 | 10.1 to 10.7 |
| All, at half the pace | 3.88 to 4.00 | 8.9 to 9.6 |

Exporting takes about a tenth of the loop. Smaller pieces gain nothing, which was our guess at a cure. Halving the pace hides it, so the pace is what should follow the clients' delay.

The test has limits. The machine was busy, so a smaller effect on p99 would not show. And it is blind to what outlasts 300 ms, such as freeing an old file, or touching a virtual machine's memory for the first time.

## The budget

There were three pacers and a rest. The donor's went by probes, the checkpoint's and the backup's by the loop's worst delay in a second, and the reads' by nothing. Each had the whole rate to itself.
Now the rate is divided among the kinds of work under way. It is cut by how much longer the door's own batches take than the quickest, and by probes, for a replica that has no writes of its own.
The cut is in proportion to the delay. Halving until the delay goes would leave a catch-up at the least rate for good on a noisy machine; that was only reasoned about.

What a copy earns by writes is not shared or cut, since each has to [outrun them](churn.md). At 60,000 writes a second that is half of its pace, so the budget can slow a checkpoint by little more than a third.

**Left as it is:** the rests of a checkpoint on a [busy disk](busy-disk.md). They follow the disk and not the loop, and they deliberately let a checkpoint fall behind.

## The exact rules

[The manual](../docs/capacity.md#background-work) has what a user sees of this budget. These are the rules behind it, at cluster version 4.

Backups, catch-ups that a replica serves, and huge reads share one budget, `internal/core/limits/background`. It is worth 100 MiB a second of copying, or half of the loop's time for reads,
and the kinds of work that are under way get equal parts. It is cut in proportion, down to a quarter, while more than an eighth of the replica's writes or probes are over 3 ms late.
On top of that each copy gets half again as much as is being written, so that it outruns the writes. It may still [fail to end](../docs/capacity.md#catching-up) if every peer is short of disk.
A catch-up or a backup that has delayed nobody for three seconds speeds up, by at most three times the whole budget in another six, and falls back whenever it does.
These two are also allowed twice the lateness that was usual before they began, up to 12 ms in all. A catch-up's receiver logs its progress every ten seconds.
