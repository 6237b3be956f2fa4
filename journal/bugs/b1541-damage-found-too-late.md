# B1541: a damaged checkpoint was found only by the restart that needed it

**How it showed.** One bit was flipped in the bases of two running replicas of three. Nothing was logged. After a restart of all, the cluster waited for `accept-risk`.

**Cause.** Only a start read the files.

**Fix.** A replica reads back all that a restart would, as the last class of [the disk's owner](../disk-owner.md), and answers damage with a new base from memory. A damaged segment of the log is left at the next write, so that the base makes it needless.

| Option | Outcome |
|---|---|
| Fetch the file from a peer | Not built. Replicas' files differ, and memory has the whole state, whose records are checked as they are exported. |
| Read all the time, slowly | Not built. An idle replica would never rest. |
| A fixed period | A bad write would lie unseen for all of it. The intervals double from the write instead, up to the period. |
| Read in the checkpoints' goroutine | Not built. A read that hangs would stop checkpoints, and so the log. |

A file may be freed or recycled under the reader, so a fault counts only if the file is still live afterwards. The simulator reads back in every seed, and fails on any damage that it did not cause.

**What is not read.** The identity file, the header of the segment that is not yet in use, and the mark after the last record. The newest segment is read from the cache where that has it.

**Tests.** `datadir.TestARoundFindsWhatARestartWouldAndABaseMendsIt` spoils every 23rd byte in turn, and holds the round to what a restart finds.
`sim.TestFilesThatRotOnEveryDiskAreReplacedBeforeARestartNeedsThem` does it to a whole cluster.
