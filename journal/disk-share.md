# Sharing a rationed disk

**Checkpoints are now spread evenly under one limit on the disk's rate, of which the log takes what it needs.** This replaces the [steps and rests](busy-disk.md) that doubled and halved at each flush.

## The problem

With disks capped at 125 MB/s, 60,000 writes a second had a p99 of 56 ms. With two of five disks cut to 12 MB/s, recovery took 38 s.

A capped disk takes any burst at once until the period's ration is gone, and then nothing until the next period, which is 100 ms in Linux. So every flush looked quick, the rests vanished within milliseconds,
and the log waited out the rest of each period.

**Wrong guess.** That the two throttled replicas caused the 38 s, by flapping in and out of service or by drawing appends that they had to drop. The simulator was given a rationed disk, and there they harm nobody: their clients leave in time.
But every commit then needs all of the other three, so each one's checkpoint is felt.

| `scenario.TestDisksThatCannotKeepUpHarmNobody` | p99 of the seconds with a checkpoint | Recovery |
|---|--:|--:|
| No rests | 39 to 42 ms | never |
| A limit that always probes upwards | 5 to 12 ms | 0 |
| **Probing only for a file that needs more** | 5 ms | 0 |

The old rule was not run in the simulator.

## The rule

The limit is reviewed every 200 ms, which is longer than a ration. It falls by a tenth if flushes were late for a twentieth of that, and rises by 3%. A small excess makes a short wait.
On a model of such a disk the log waits 3 to 9 ms at p99, while the checkpoint gets 79 to 94% of what is left (`checkpointer.TestACheckpointLeavesARationedDiskToTheLog`).

## Operations are rationed too

Writes that reached a loop device under ext4, for each step:

| | Writes |
|---|--:|
| A commit: in a fresh segment; in a recycled one | 4; 2 |
| A checkpoint's step: with `fdatasync`; with `sync_file_range` | 6; 1 |
| One of each, in a fresh segment: the same two | 10; 7 |
| The last, with the checkpoint's space allocated first | 5 |

A step now uses `sync_file_range`. Allocating first was not built, since it would blur the measure of room.

## Five real replicas

On a quiet 32-core machine, with 1,000 clients, 60,000 commands a second, 2 GB and disks of 125 MB/s. Each is one run, in which every answer was checked and none failed.
`b7bb64e` also has lean checkpoints, a longer history and much else.

| | Commit | p50; p99, ms | MB/s written | Recovery |
|---|---|--:|--:|--:|
| All writes, for 43 s | `861b0a1` | 18.1; 31.8 | 105 to 107 | |
| | `b7bb64e` | 6.5; **33.7** | 120 to 123 | |
| Mixed, with two disks at 12 MB/s for 40 s | `b7bb64e` | 5.0 while healthy; 12.1 | 54 to 63 | 0 |

**The writes still miss 25 ms.** p99 was 9 to 15 ms in nearly every second, then 31 in one, and 43 to 50 in the last three. The cause is not known. The one machine may have run out of memory, since it holds
five disks and their caches. But a single replica also had 44 to 47 ms just before its first base ended, so look there first. [B760](bugs/b760-limit-sought-too-often.md) later found such waits.

The run writes more than before because it is spent on the first base, which is behind, and so takes all that is spare. The throttled replicas were whole 9.6 s after their load ended, having first had to write a base.
