# A new history begins with a jump in the revision

**Problem.** After a restore with default flags, [a second restore](bugs/b254-second-restore.md) or `accept-risk`, real processes gave out the same fencing
tokens again, and a resumed watch missed a write in silence.

## Who chooses the revision

| Option | Verdict |
|---|---|
| The operator, by `--bump-revision` | What we had. The default is wrong, and `accept-risk` has no such step. |
| Each `restore`, from its clock | Members that are restored a second apart would differ. |
| The first leader logs an entry of its own, and holds all others back until that is applied | Batches, ticks and changes of members each need a gate, and so does whatever is added later. |
| **The state says that a jump is due, and the leader puts its clock in every entry until it has seen the jump applied** | Chosen. There is one line in `propose`, no gate, and no further round trip. |

A restore writes "due" into the state, offline. The store sets it itself at the first entry of an era, which only `accept-risk` begins. So a leader that
dies before its jump commits leaves it due for the next. An entry of an older program has no clock, and cancels the jump, so old logs replay as they ran.

Watches needed no new code. A replica does not serve from the moment that it has a term of the new era until it has applied the jump, which ends its streams, and they resume below the compaction.
Looking only at "due" would not do: a candidate that had run all along stays confirmed, and may apply the era's first entry and the jump in one step.

## Where it ends

The first design was `max(revision + margin, clock in microseconds)`. On paper it repeats revisions in the very case that it is for. A backup of a restored
cluster has a revision near the clock. With a margin of a billion, any two restores of it in the next 1,000 s both end at `revision + margin`. A bump that is a mere minimum does the same.
So for one state the end must grow with the clock, in every case, and faster than writes do.

| Case | End | Grows by, each second |
|---|---|---|
| The clock is credible and ahead of the state | the clock, with no margin | 1,000,000 |
| The same, but a bump reaches beyond it | `revision + bump + (clock - revision) / 2`, until the clock passes that | 500,000 |
| The clock is behind the state, before 2026 or after 2200 | `revision + bump + 2^40 + clock / 16` | 62,500 |

In the last row, adding the whole clock would pass 2^53 after four jumps, and a sixteenth allows about sixty. A clock that was never set reads a minute after 1970,
which is 60 million and so "ahead" of a small state: hence the lower limit. The greatest of all members' clocks would cover a leader whose clock is slow, but then any one
fast clock would put the revision ahead of the time for good.

## What it cannot do

- Nothing but the clock tells of a history that began since the state was saved. If the clock went back between two restores of one file, the second is below the first.
- Entries that were in a log before `accept-risk` get the old revisions, since they may have been acknowledged with them. One that never committed may share its revision with a write that was lost.
- A cluster that is founded afresh cannot know that it has a predecessor, and begins at 1 as etcd does. Nor can members whose disks all went back together tell that they did.

Lease IDs looked as if they would repeat too, since the store counts grants. They do not: they are drawn from the session, which is random.

**Tests.** The simulator's check "no revision is reused" goes on after an accepted risk, when its others stop; its planted bugs are `risks-*`.
