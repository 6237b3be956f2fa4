# B921: results kept for retries filled small disks for good

**Found by** an independent test of the state and its storage.

**How it showed.** Disks of 400 MiB were loaded until growth was refused. Named overwrites with `prev_kv`, which acknowledged nothing, then stopped the cluster within a minute. Disks of 1,000 MiB ended alike.

**Cause.** Kept results add up to 64 MiB to a base. They counted towards the limit on growth, but nothing stopped them at it. No base fitted, and [B920](b920-refused-puts-fill-disk.md) did the rest.

**Options.**

- Set 64 MiB aside in each of two bases. A disk of 400 MiB would hold a third less, a store at its limit would be over it after the upgrade, and a disk of 128 MiB would hold nothing.
- Refuse puts when results pass the limit. Writes of no greater size are promised to go on, and a transaction that only reads and deletes has large results too.
- **Chosen:** treat results as the history is treated. The leader logs a lower limit on them: a quarter of what the keys leave of a base's room, or of the log's while puts are refused, and at least a 128th of the state.

**Cost.** On a nearly full disk of under about 14 GB, a late retry gets `ErrResultDropped` sooner: after about 2 MB of other large results at 400 MiB, by the formula. The results of plain puts and swaps are kept elsewhere.
It is a replicated rule, so it begins at cluster version 3. Before that, puts can still be refused until the sessions have ended.

**An independent attempt to break it** found that on disks of 100 MiB the limit could fall below one result, which was then dropped as it was made. The newest result now stays (`session.TestALoweredLimitKeepsTheNewestResultAndNoMore`).
A floor of 4 MiB was tried first. By itself it overfilled such disks. Set aside beforehand, it made them hold less data than is promised.

**Test.** `sim.TestNoFloodStopsWritesOfTheSameSizeOnDisksAtTheirLimit`. Without the fix, three of the four floods of results among its first 12 seeds fail. On real processes the case took 12,777 overwrites, and refused none.
