# The store's cost for each command

**Problem.** A session had room for four small results. Each further one *spilled*: into the session's B-tree, a list of all
results, its payer's list, a map of payers and a heap of them. Clients have more outstanding when the cluster is slow, so a write cost more just
when there was no time for it. Profiles of a leader gave sessions 0.6 to 0.8 µs a write when it kept up, and 1.6 to 1.9 in overload.
A frontend's or a relay's own session always has many outstanding.

The figures below are processor time on a very busy virtual machine (AMD EPYC, load over 100 on 32 cores), for 1 KB puts among 2 million
keys drawn by Zipf's law. They include `Tidy`. No cluster's throughput was measured here.

## A ring for each session

Small results now stay in a ring, in the order of their numbers. A new command is compared with the last, and acknowledged ones leave from the front.
`BenchmarkOutstanding`, in ns a put, three alternating runs:

| Sessions × outstanding | Before | Ring |
|---|---|---|
| 3,000 × 1 | 1,877, 2,163, 1,954 | 1,993, 1,726, 1,977 |
| 300 × 50 | 2,239, 2,238, 2,328 | 2,173, 1,741, 1,947 |
| 300 × 500 | 3,077, 2,809, 2,247 | 1,973, 1,914, 1,871 |
| 5 × 5,000 | 2,468, 2,197, 2,379 | 1,966, 2,114, 1,849 |

The cost no longer grows with what is outstanding. The first attempt showed no gain: the benchmark's entries named no edition of the rules,
so both programs spilled. It did show that two runs of the same work can differ by a third here.

[sessions.md](sessions.md) had rejected a ring, because one far-off number could take any amount of memory, and a sorted slice, because insertion is linear.
This ring is sorted and not indexed, so gaps cost nothing, and a result that would move more than 512 others spills.

**Fairness.** Rings hold four results each, and 262,144 more in all, for whoever comes first. Nothing is ever evicted from a ring. What does not fit spills, and is
charged to its sender as before. So a client that fills the rings can put the others back at the old speed, and cannot cost them a result.
One ring holds at most 32,768, because a session is exported in one piece.

**Size.** A cell holds 31 bytes, up from 24. By its encoding a successful swap's response takes over 24 once the revision passes 2^42.
Rings shrink only while over 262,144 cells are empty, so bursts allocate nothing.

**Old logs.** Where a result is kept is part of the state's hash. Entries before edition 3 keep the limits of four results and 24 bytes, in the same ring.
Keeping the hashes of new entries too was reasoned about and not built: each small result would still need its payer and its place among all results, which is the cost to be removed.
`TestRandomLogsReplayAsTheyRan` has the digests that e153f93 gives for five random logs in each old edition. Results and hashes match, and in edition 3 the results do.
It fails if old entries are allowed to grow a ring. Once, 90 checkpoints that e153f93 exported along those logs were loaded in place of the test's own, with the same digests.

## What was left

In `Apply` and `Tidy`, prefetch instructions took 27% of the profile, sessions 11%, hashing the record 7%, cloning the response 5% and parsing 4%.
In `Export`, one copy took 46%, waiting for values: only headers and keys were prefetched.

Separate runs could not show a gain of a few percent. So the variants took turns in one process, every 1,024 puts or every chunk, timed by the thread's clock.
Two turns of the same code then agree within about 1%. [data/store-per-command.patch](data/store-per-command.patch) has them all.

| `Export`, ns a KB | Without | With | Kept |
|---|---|---|---|
| Prefetch a window's 32 values together | 555, 603, 553 | 395, 394, 383 | no |
| Prefetch the value two records ahead | the same | 328, 385, 341 | yes |

| A put, ns | Without | With | Kept |
|---|---|---|---|
| Prefetch the cell of a record that is to be freed | 2,150, 2,175, 2,177 | 2,121, 2,133, 2,131 | yes |
| Cut small responses from a slab | the same | 2,155, 2,170, 2,134 | no |
| `make` and `copy` for `bytes.Clone` | the same | 2,130, 2,161, 2,151 | no |
| Prefetch the records of blocks that merge | the same | 2,168, 2,183, 2,161 | no |
| No prefetch in `trim` | the same | 2,167, 2,202, 2,192 | no |
| No prefetch of the next slot | the same | 2,124, 2,157, 2,140 | no: not tried with cold caches |
| Spread the keys' prefetches among the commands | 2,293, 2,071, 2,102 | 2,396, 2,169, 2,166 | no |
| Spread those of `trim` and `Tidy` likewise | the same | 2,431, 2,205, 2,237 | no |
| Both | the same | 2,484, 2,232, 2,255 | no |

Two guesses were wrong. Spreading prefetches helped `Export`, and should have hidden a put's waits behind its arithmetic, but it cost 3 to 8%.
And the profile's 5% for the response's allocation did not come back when the allocation went. A slab would also let one unsent answer hold many others' memory,
so a put still allocates its 8-byte response.

A put takes about 2 µs here, against an estimated 1.4 for all that a replica must do for it. It touches about nine unrelated places in memory.
The next step is to touch fewer: `trim`, `Tidy` and the index by order account for over a fifth of the time. Hashing and parsing, 11% together, could move to an earlier stage.

## The split

`session`, `arena`, `request` and `index` are now packages under `store`, with `codec` and `prefetch` for what they share. They have 3,900 of its 9,950 lines.
Each move kept the digests of 90 simulated seeds. Run side by side, a put took 1,956, 2,319 and 2,254 ns before them, and 2,075, 2,192 and 1,909 after.
Decoded requests and records are plain data, so their fields are exported. `Store` itself still has 188 methods: leases and the revisions' logic are next.
