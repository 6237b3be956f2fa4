# Deleting a range of any size

**A large range is deleted at once, and its markers are written afterwards.** The command counts the range in the index, takes one revision, reserves a
record number for each key and hides the keys. For a million keys that takes 1.1 to 1.4 ms. A slice then takes 0.4 ms, and the longest in each of three runs took 1.1, 5.9 and 7.6 ms,
on a machine with a load average of 29 on 32 cores (`BenchmarkDeleteAMillionKeys`, [raw](data/range-deletion.txt)).
The history ends up exactly as if the command had written it. `internal/core/store/deletion.go` has the mechanism.

## The problem

A delete wrote all its markers in one step, so it was limited to 100,000 keys. That many stopped every replica for 66 ms, and the end of a lease with as many
for 123 ms (one run each, on a busy machine). `etcdctl del --prefix` on a larger tree failed. Counting a range also visited deleted keys, which replicas forget at different times.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Slice the delete, and hold later entries back | Heartbeats go on, but every later write waits for all of it. |
| Prepare the markers unseen, and commit with a flip | Their revision and numbers are not known until the flip, and writes in the range change them. |
| Append the markers later, with the earlier revision | Records would no longer be in revision order, on which watches, trimming and exports all rely. |
| Reserve numbers, and let only the log drive the writing | An export must then carry a gap, or wait for ticks. It cannot wait: the replica that it is for may be needed to commit them. |
| **Reserve numbers, write locally, settle by the log** | |

## How it stays deterministic

- **How far the markers have got is local.** `Tidy`, an export, a hash or a waiting watcher may each write more. An export stops at the first missing one, so no cursor, chunk or checkpoint has a gap.
- **What needs every key to be visited is settled later.** The deleted bytes and their hash stay in the quota and in `Hash` until a tick that the count determines: one tick, 10 ms, for each 4,096 keys. Each tick makes sure of one slice. Trimming stops before an unsettled deletion.
- **A put inside the range does not wait.** It sees the key as absent, and the marker is later linked in between the two records.
- **A lease's list is cleaned before it is used**, so that permissions, their cost and the lease's limit do not depend on that progress.
- **The index has a bit for each live key**, and a count for each leaf and each branch. Overwrites do not touch them.

Property tests compare a store that deletes in slices of one key with one that does not, and a replica that writes its markers at once with one that writes them as late as it may.
`sim.TestSeedsWithRanges` does the same among faults. In 150 seeds, 72,899 steps ended, 1,375 chunks were written and 5 processes were killed with markers missing.

## What is still done in one step

A transaction's later operations and `prev_kv` need the keys at once. A lease's keys are scattered, so hiding them would mean visiting them. These now prefetch, and
the default limit fell from 100,000 keys to 60,000. At that limit a delete takes 6 to 8 ms and a lease's end 10 to 15. At 100,000 they took 18 to 25 and 15 to 36, too near the 25 ms allowed.
Cleaning one lease's list after a deletion is a step of the same kind, within the same limit, and it is not charged to the command that causes it.

## What it costs

Every marker is in memory, at about 110 bytes, until the deletion is settled and trimmed. The memory budget sets nothing aside for that. So deleting all of a store that is
full of tiny keys can take about half as much again as the keys did, for some seconds (calculated, not measured).

## Wrong guesses

- The first version counted the keys that a deletion had taken from each lease, and exported the counts. That fixed the lease's limit, but not the cost of checking its permissions, which follows the list. Cleaning the list replaced it, with less code.
- Stopping an export at the gap is not enough. One that begins after the revision has been compacted still sends hidden keys, so its horizon must be held back (`TestAnExportThatSentHiddenKeysLearnsOfTheirDeletion`).
