# New space uses up a disk's operations

**While the log grows, its next segment is now written with zeros first.** On a quick host that halves p99 across zones, with two slow replicas too. [The table of where the time goes](one-clock.md) has the whole result.

## The problem

Disks of 7 GiB had a lower p99 than large ones, and [nobody knew why](gate.md). A trace of every sync showed that the median took 1.35 ms and the slowest 1% over 13. The slow ones all ended at the same point of each 100 ms, when the disk's ration was renewed.
The disk was taking about 40 of its 125 MB a second. So the ration that ran out was that of operations, which is 3,000 a second, as on the usual cloud disk.

| Release 0.6.0, no fault, one run each | Writes a second at each disk's throttle | Median; p99, ms |
|---|--:|--:|
| 3,000 allowed | 2,996 to 3,000 | 7.8; 33.7 |
| 30,000 allowed | 4,300 to 4,600 on three, and 1,900 on two | 8.0; 11.2 |
| This change, 3,000 allowed | 1,600 to 1,660 | |

A segment's space is reserved and not written. The first write to each block then changes the file's map, so the sync also commits ext4's journal, with whatever a growing checkpoint has put there. That is up to seven writes, where used space takes two.
A small disk soon recycles its segments. A large one has a growing log for the first minute after a bulk load, and again whenever a peer lags, which is just when every sync counts.

**Wrong guess.** [An earlier entry](gate.md#the-ordinary-path) says that the disks never came near their 3,000 writes a second. That was true of its host, whose syncs are slower: 430 a second there, and 600 here. There, that entry found that new space made each sync about 1 ms slower.

## Options

| Option | Outcome |
|---|---|
| **Zeros, in the background, at a pace from the disk's owner** | Kept. With two slow, the settled p99 went from 27.5 ms to 11.4, in one traced run each. The second also had cheaper TLS. |
| The same, from what the owner has to spare | Built first. One replica of five never left new space. Its stalls made its checkpoint's flushes late, so the owner cut its limit, and nothing was spare. Its syncs took 20 to 60 ms, and it drew verdicts. |
| The log's own writes carry zeros ahead | Not built. One commit in eight would still need the journal, and would carry 128 KB more. |
| In new space, syncs are at least 2 or 2.5 ms apart | Tried at 60,000 writes of 1 KB a second, where zeros do not fit. The median rose from 10.3 ms to 11.2 and 11.8. p99 was 14.6 and 17.6 without, and 14.3 to 15.3 with. Not kept. |
| `O_DSYNC`, whose write needs no second operation | Not built. Tools that inject slow syncs would not see it, so it could not be measured fairly. |
| `FALLOC_FL_WRITE_ZEROES` | Not tried. It needs Linux 6.17, and a device that can do it. |

## The rule

Zeros go at 30 MB a second more than the log, so they outrun it. That pace is a floor, which late flushes do not lower. It comes after the floors of a checkpoint, a catch-up and a backup.

It falls to 1 MB a second in two cases. One is a log that takes over a third of the most that the disk has been seen to take, or of its stated rate. The other is a sync of 25 ms or more.
So a disk that is slow by nature gets hardly any, and nor does a heavy log, whose checkpoint needs the rest in order to free used space.

One lock covers a piece of zeros and the taking of that segment by the log's writer. So no zero can land on a record, and a failed write of zeros ends the log before that file is synced. The format is unchanged.

`wholenode.TestAGrowingLogSyncsInSpaceThatHasBeenWritten` has 503 of 552 syncs in new space without it, and allows one in fifty.

## What it costs

A growing log writes twice its bytes. Over the gate's 88 s a replica wrote 48 to 57 MB a second, where it wrote 38 to 42. A log that recycles its segments writes no zeros.

## What is left

- **60,000 writes of 1 KB a second get no zeros,** since that log takes 67 MB a second of 125. Each disk then has up to ten syncs a second of over 5 ms, and p99 was 14.6 to 17.6 ms. Allocating a checkpoint's space ahead [would save two writes a flush](disk-share.md#operations-are-rationed-too).
- The segment that is in use when a heavy load ends stays new for its 3 s.
- After a restart, spare segments are taken for used ones.
- It has run only on ext4 over a loop device. On a file system that copies on write, zeros gain nothing, and are written all the same.
