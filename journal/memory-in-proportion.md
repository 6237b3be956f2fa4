# Memory in proportion, at both ends

**Problem.** In a cgroup of 512 MB the keys got 65 MiB, and `lab run small-machines` could not store its 100 MB. A key's overhead was 197 bytes.
Some of the store's steps grew with the state, and a restore ran on one core.

## The small end

The queues shrank with the budget, and 160 MiB did not shrink at all, so the keys paid for all of that. Now the queues shrink with what it leaves.
The keys get 122 MiB, and the sum with every queue full still fits, down to a budget of 416 MiB. That sum showed that the floor on a fetch's window had never been set aside.
The price is smaller queues under 5 GiB: at 512 MiB the largest response falls from 177 MiB to 145.

Cutting the fixed part was not built: 64 MiB of it is kept results, whose limit decides what commands do. Smaller values need more: by the same sum, 512 MB holds about 73 MB of 256-byte values.

## A key's overhead

A key is in about eight refs. A ref was a page and an offset, and is now a page and a slot's number, in four bytes. The overhead fell from 197 bytes to 159.
A hundred overwrites took 265, 257 and 244 µs before, and 261, 265 and 274 after this and the next section, in turn on a quiet machine. So they may cost 4% more.

- Counting units of 16 bytes would limit a store to 64 GiB. Slots limit only their number, once large pages take over from small ones there.
- A record's 88 bytes could lose their hash, but each overwrite would then read the old value. That, and packing the fields, were not built.
- The history's charge for a record, and a full store's for a key, were derived from the layout. They decide results, so they are now constants.
  With the local estimates also put back, the simulator's digests for 30 seeds did not change.
- The first version still took a ref's low bits for an offset when it freed a slot, and corrupted the arena.

## Steps that grew

At 12 million keys, on a busy machine, by `BenchmarkStepsBySize` and `BenchmarkReplaceOldest`:

| Step | Cause | Before | After |
|---|---|---|---|
| Replacing the oldest record | an emptied block moved a slice of all the others; now a ring and a B-tree | 79, 74, 87 ns | 40, 50, 59 ns |
| The same, at 1.2 million | | 36, 32, 26 ns | 38, 37, 47 ns |
| The first step of deleting every key | a cache miss for each leaf; the live sets are now in the directory | 25 ms | 3.8 ms |
| Adding a page | a slice of all pages was copied; now it is in chunks | not measured | |

That deletion is still linear, at 0.3 ms for a million keys. A whole collection beside the store takes 21 to 28 ms, off the loops.
Wrong guess: steps of 10 ms while filling looked like growth, but were page faults, which the benchmark at first did not take ahead as a replica does.

## Backups

Reading, parsing, building and summing now each have a core, as do exporting and writing. A save syncs behind its writes, and takes spare capacity as a catch-up does.
These were not measured apart.

## The lab

Single runs on a quiet 32-core machine, with three replicas. No command failed, and no answer was wrong. The large states had their disks in memory.

| | `small-machines` | `large-state` for 60 s, before | The same, after | With 4.8 million keys, for 150 s |
|---|--:|--:|--:|--:|
| Values | 100 MB | 1.5 GB | 1.5 GB | 6 GB |
| Commands a second | 10,000 | 60,000 | 60,000 | 60,000 |
| Healthy p99; the worst settled p99, ms | 6.2; 18.4 | 10.8; 21.7 | 8.5; 10.2 | 23.9; 34.8 |
| Memory once stored, MiB | 204 | 2,297 | 2,114 | 7,079 (1.24 times) |
| Most memory; most disk, MiB | 356; 834 | 4,150; 3,821 | 4,014; 4,326 | 11,518; 12,261 |
| Restart, s | 0.5 | 10.5 | 8.8 | 37.0 |
| Rebuild, s | 2.4 | 23.2 | 16.6 | skipped |
| Save; restore, s | 2.2; 0.3 | 15.0; 5.7 | 11.0; 3.6 | 71.8; 17.4 |

The last run was too short: its backup and restart were still under way when the wipe was due. The host also kept its processors waiting for 257 s in all.

On a machine with a load of over 100, `small-machines` stayed within 379 MiB and nothing was killed, but 5,214 commands failed, some before any fault.
There, `lab attack --memory-budget 440MiB` peaked at 244 MiB with no election. Ten of its rows were too slow, `none` among them, and `deleted-keys` had one command refused.
Run again later, that one passed at 440 MiB and at 2 GiB alike. With 3 GB and 15,000 commands a second on that machine, a rebuild took 69 s and a save 116 s, and 4,066 commands failed.

## Left

- A restart under load takes 6 s a gigabyte, so 15 GB would miss the aim of 30 s. It has not been profiled.
- The save of 6 GB ran at 120 MB a second, against 190 at 1.5 GB. Its pace falls while clients are delayed, which is the likely cause.
