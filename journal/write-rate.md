# Slowing the writers so that checkpoints end

**A checkpoint and the writers now get their paces from one measured ratio: the room that is left, over the bytes of the file that are left.** Before, the file yielded to the writes, the writes never yielded to it, and the log stopped for everyone once its room was gone ([B2340](bugs/b2340-one-writer-stops-all.md), [B2341](bugs/b2341-endless-checkpoint.md), [B2342](bugs/b2342-history-fills-the-disk.md)).

## The problem

An export [ends by outrunning the writes](export-by-revision.md). Its planner guessed what was left as a base's size, less the bytes written, plus a quarter of the log. A file that was losing therefore seemed nearly done for ever.
Each replica reported a rate for its log, and nothing read it.

## The design

1. **The store says what is left,** after each chunk: the history between the cursor and the end, and the bytes behind the cursor that have been replaced or freed.
2. **The checkpointer divides the room by that.** The result is how many bytes clients may write for each byte of the file. It gives the file its floor, and the replica a rate for writers, which goes in its reports.
3. **Each frontend takes the rate that a quorum allows,** and shares its part among its senders by bytes (`writerate`).
4. **A lean file that the writes are outdating gets a fixed end,** as [a copy can](bugs/b2342-runaway-copy.md). It then holds each key once, at any pace.

The extrapolation of the last file's pace is gone (`roomRate`, `logUntilBaseEnds`, `mostRoomRate`), and so is the owner's `LogRate`.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Make every file lean? | No. | A lean file is published only once the history has passed it. Renewals and ticks add log and no history, and a read of the past voids it. So a whole file must remain possible. |
| Fix every file's end? | Only a lean one's, when writers are close to being slowed. | The log since the fixed point stays on the disk, so each cycle needs room for two files' log. Built: a skewed load of 62 MB/s on 12.9 GB was slowed for 116 to 153 s of 300, against 13 with no fixing. |
| Settle a whole file's end early, with nothing set aside? | No. | Worked out only. The next increment writes the same bytes, and compaction overtakes it if it is slower than the writes. |
| Go by the file's measured rate alone? | By the disk's rate, corrected when the file gets less than it demands. | Worked out only. Any stall would slow writers at once, however much room there is. |
| Honour a minority whose disks are like the others'? | No. | It cannot be told from one that has just been slow. So the replica whose file ends last can be overrun. It then stops taking entries for a few seconds, and hands over at once if it leads. |
| Queue by turns, or by self-clocked fair queueing? | Processor sharing, by tenant and then by client. | Worked out only. With 16 senders of 500 KB at 5 MB/s, a small write would wait 1.5 s behind one put of each. |
| Divide the rate by messages between frontends? | Each subtracts what it sees the others log. | It needs no new message, and a lone busy frontend gets the whole rate. |
| Hold writes under a learnt rate at all times, as under a stated one? | No. | A fault can feign a ceiling at the present load. So where no rate is stated, a flood still fills the disk, and the others' p99 is 100 to 300 ms. |

## What failed

All are from the simulator, with one client that writes as fast as it is answered, unless they say otherwise.

- **Trusting an assumed 100 MB/s on a disk of 50.** The rate tapered to nothing before each file ended, and small calls waited 2.8 s.
- **Planning room and file to reach zero together.** One segment of log then decided the last seconds, and the rate fell to its floor.
- **Letting the history follow the slowed rate.** A lower rate needs less room for the log, so the history grew from 160 to 400 MB amid a base, which lowered the rate again.
- **Giving a lean file up early, to leave room for a whole one.** It threw away 830 MB that were three quarters done. A lean file is now continued, and the writers make way for it.
- **Assuming that a quarter of the writes outdate a file until shown otherwise,** and **judging the disk in a period that the file had only begun in.** Each slowed the steady load of `TestTwoSlowOnSmallDisks`, which needs no slowing.
- **Counting a lean file's records as outdated when they are freed.** That is a whole history late, so the file was 237 MB from its end when it seemed 2.
- **Counting all that a fixed file had ever set aside.** It passed its limit, and had to fix a later end.

## What it gains

One seed each, for 180 s, beside 2,000 small commands a second with leases of 8 s. "Before" is the commit before the change.

| One client floods | Others' failures, before | After | Their slowest call, after | The flood's MB/s, before; after |
|---|--:|--:|--:|---|
| Three replicas, 600 MB on 4.2 GB at 50 MB/s | 60,800 | 0 | 200 ms | 28; 28 |
| One, 1 GB on 5.2 GB at 125 MB/s | 32,800 | 0 | 100 ms | 63; 56 |
| The same on 8.4 GB, reading the past every 20 s | 26,400 | 0 | 100 ms | 74; 56 |
| The same on 13.6 GB, with no rate stated | 13,200 | 0 | 100 ms | 85; 98 |
| One, with `ignore_value`, 100 MB on 3.1 GB | 3,800 | 0 | 18 ms | 755; 104 |

| A steady writer | Seconds slowed, before | With the loop alone | With fixed ends too |
|---|--:|--:|--:|
| Even, 58 MB/s on 1 GB, a disk of 7.3 GB at 125 | 17, with a stop | not run | 0 or 1 |
| Skewed, 62 MB/s on 2.1 GB, 12.9 GB at 125, for 300 s | 26, with a stop | 13 | 0 or 1 |
| Even, 250 MB, 2.1 GB at 45 | not run | 44 at 18 MB/s | 0 or 1 at 20 MB/s |

On three real replicas with that last load, about 24,000 calls had failed. With the loop alone 1,260 of 255,423 did, and with fixed ends none of 255,801. Five took it through one read of the past and two restarts, with no wrong answer and no lost lease. Those are single runs on a busy machine.

On disks of 25 MB/s whose rate was not stated, a flood failed no call, but changed the leader 13 times in 240 s. Each time, the leader's syncs were slower than its peers'. The test uses 45 MB/s, and judges changes of leader only where the rate is stated.

## The tests that had been eased

`TestALastingOverloadEndsWithItsCause` had its disks' capacity lowered from 23,000 to 21,500, and their rate stated. Restored, it showed two faults.

- **A file that could not gain still took 3 MB/s of 25.** It now demands nothing while the room allows it to wait.
- **After the overload, p99 stayed at 78 ms.** The disks were taken for 100 MB/s, and background work went on to seek their limit. A log that fills the disk for two seconds now shows its ceiling, and scrubbing keeps to its floor while syncs are long. The two were not measured apart.

## What it costs

- [B2520](bugs/b2520-advance-never-lapsed.md) came from the first version.
- With a stated rate, writes never take more than five sixths of it, but for a burst of one second's worth.
- A fixed file may borrow an eighth of the memory budget, which it shares with copies.
- A fixed file uses nearly all the room. A transaction that reads the past then voids it, and the writers have a twentieth to a fifth of the disk until a whole base is written, about 15 s for 1 GB.
- Clients behind a relay that is not named as one are a single sender, as for every other share.

## The exact rules

*L* is the bytes left of the file, plus an eighth of its first estimate. *S* is the disk's room beside the rest of a base, less half of `lastRoom`, and at most what `plannedLogLimit` leaves. A file's growth counts against *S* as if it had been logged.
*a* is the part of the writes that has added to the file. For a whole file it is at least the history's part of *L*. For a lean one, *S* leaves out the history, but keeps a quarter of itself.

| | |
|---|---|
| Bytes written for each byte of the file, *ρ* | *S* / ((1 + *a*)*L* + *a* min(*S*, 2*L*)). With a fixed end, *S* / *L*, or less if the next file would otherwise have a lower one. |
| The file's floor | The rate of writes over *ρ*, or nothing while *aρ* > 1. |
| The writers' rate | *ρ* times what they leave the file of the disk, or times three fifths of the disk if that is more. Under a stated rate the two together have five sixths of it. It is at least a twentieth of the disk. |
| Its rise, once it holds writers back | The disk's whole rate in the time of one base. |
| The cluster's rate | The highest that a quorum allows, among voters that are present, not copying, and under a second behind. |
| A file is lean | From 32 MiB a second of log or of history, or two fifths of the disk's usable rate, if there is room for twice the history. |
| Its end is fixed | If the rate is under 1.25 times the writes, fixing raises *ρ*, and over an eighth of the writes outdate this file or the last base, or under a quarter of the file is left. |
| `status` fails | While a file allows less than clients have lately written, or has not gained for 15 s. |
