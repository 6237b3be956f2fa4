# Rejoining with a disk that may be old

## The problem

A replica cannot tell that its disk has been rolled back, and Raft assumes that it never is. Such a
replica can vote twice in a term, vote for a log that lacks a write it acknowledged, or apply wrong
entries because the leader's `Match` vouches for entries that it no longer has. We promise to survive
any minority of old or empty disks at once, and a power cut of every machine.

## Options

The rules were designed by reasoning, and checked by the model afterwards.

| Option | Why not |
|---|---|
| Plain Raft | One lost disk loses a write (`BUG_UNCONFIRMED_VOTE` below). It is offered as a flag, for disks that cannot roll back. |
| A new member ID for a lost disk | It needs someone to know of the loss, so it misses rollback. Done at every start, it leaves no voters after a power cut. Not modelled. |
| Three confirmed votes, or any four of five | Two lost disks and two laggards elect a leader without a committed write (`BUG_ALL_BUT_ONE`). |
| A confirmed majority, or every member | Chosen. The price: with no confirmed majority and one member missing, the cluster waits for it, or for `accept-risk`. |

## The rules, and why they are safe

Each run of a replica has a random name and starts **unconfirmed**: it neither acknowledges, nor answers
heartbeats or clients, nor votes in ordinary elections. It may fetch committed entries. A disk counts as
*lost* from its wipe or rollback until its replica is confirmed again.

1. **Rejoin.** The leader logs an entry that names the run. Once that is committed and on its disk, the run is
   **confirmed**. The entry follows all that earlier runs acknowledged, so a stale `Match` is true again. A vote that
   they gave can no longer decide anything: that candidate's log lacks the entry, and a quorum without this replica has it.
2. **Unanimous election.** Without a confirmed majority, every member must vote, confirmed or not. A committed entry
   was on a majority and only a minority is lost, so some voter has it, and refuses a candidate that lacks it.
3. **A request is addressed to a run, and so is its answer.** Each unconfirmed voter was thus running before any vote was
   cast, and all promises of its earlier runs are known to some voter.
4. **The term is above every voter's.** Otherwise a candidate whose disk went back could win its own old term again,
   from voters who remember voting for it.
5. **The electors are admitted**: they acknowledge, but do not vote, since their logs may still be short. An entry of
   that term or later, committed and on disk, confirms them.
   A learner whose promotion the electors have not heard of needs [one more rule](scripted-tests.md#the-bug-a-campaign-that-a-unanimous-election-did-not-end).
6. **Founding** is a unanimous election of an empty log, so it needs every log to be empty. A disk is marked *whole* by
   founding or by being confirmed. If most disks are not whole the cluster waits for an operator, rather than guess.

A process that restarts without a reboot has [a third way in](resume.md).

## The model

`model/rejoin.pml`, checked by `go test ./model`. It checks, after every step, that:

- a term has one leader, and so an index and term name one entry;
- a committed entry stays on some disk, is in every later leader's log, and conflicts with no other;
- no empty log wins a term as late as a committed entry's;
- a deposed leader never gathers a quorum for a read, however long it waits;
- whoever heeds a leader holds what that leader's `Match` says;
- no entry from before a run began can confirm it;
- with every member present, the *whole* marks never call for an operator.

It allows more than the code does. Anyone may campaign at any time, which covers forced campaigns and does without pre-votes. A leader's
messages arrive at any later time or never, which covers fencing. Votes and acknowledgements stay counted after their sender
is wiped. A leader's entries start in memory only. Every entry names every run. A disk may go back to any log that ever existed.
Restarts and lost disks are unlimited in number, with a minority lost at once. What is bounded is the campaigns and the
entries of a whole history; there are as many terms as campaigns. States that differ only by replicas' names are merged.

*Founded* starts with the first campaign won and everyone confirmed. *Pruned* omits followers' plain restarts and campaigns that
end in failure. Both only take rights away, so no safety violation should be hidden; that is an argument, not a check.

Every row was searched to the end, with no violation (spin 6.5.2, full states, no hash compaction):

| Replicas | Lost at once | Campaigns | Entries | | States | Runs |
|---|---|---|---|---|---|---|
| 3 | 1 | 2 | 3 | | 934,233 | always |
| 3 | 1 | 3 | 1 | | 862,204 | always |
| 3 | 1 | 3 | 2 | pruned, founded | 578,711 | always |
| 5 | 2 | 2 | 1 | pruned | 80,809 | always |
| 5 | 2 | 2 | 2 | pruned, founded | 1,674,939 | always |
| 3 | 1 | 3 | 2 | | 7,942,076 | `-deep` |
| 3 | 1 | 4 | 2 | pruned, founded | 12,388,724 | `-deep` |
| 5 | 2 | 2 | 1 | | 2,321,571 | `-deep` |
| 5 | 2 | 2 | 3 | pruned, founded | 22,476,845 | `-deep` |
| 5 | 2 | 3 | 1 | pruned, founded | 6,983,581 | `-deep` |

Five replicas with three campaigns and two entries were stopped unfinished, past 35 million states. The usual tests take about
80 s of processor time, and 210 MB a search.

Each rule was then broken, and each property made to fail:

| `BUG_` | Replicas | Violation | States until found |
|---|---|---|---|
| `UNCONFIRMED_VOTE` | 3 | a committed entry lost; an operator needed | 1,842; 2 |
| `UNCONFIRMED_ACK` | 3 | a stale read; a false `Match` | 3,498; 10 |
| `ADMITTED_VOTE` | 3 | a committed entry lost | 32,758 |
| `ADMIT_WITHOUT_UNANIMITY` | 5 | a false `Match` | 46,047 |
| `ALL_BUT_ONE` | 5 | a committed entry lost | 37,448 |
| `MAJORITY_FOUNDS` | 3 | founded again | 2,911 |
| `NO_FRESH_TERM` | 3 | two leaders in a term; an old entry confirms | 2,373; 2,610 |
| `OLD_ENTRY_CONFIRMS` | 3 | a committed entry lost | 38 |
| `MAJORITY_LOST` (beyond the promise) | 3 | a committed entry lost | 79 |

For both sizes, spin also finds a way from a power cut that wiped a minority to everyone confirmed. That shows that recovery is
possible, not that it must happen: progress is the simulator's job.

**Not modelled:** `accept-risk` and its eras, the flag that trusts disks, copying of state, leases, timers, and a follower's
unsynced log (its sync is part of the step that speaks for it). Nothing but reading ties the model to the code.

## Wrong guesses, and what the reading found

- The first model asserted that an empty log never wins after a commit, and five replicas refuted it: a delayed last vote can
  elect a candidate of an *older* term. As in plain Raft, that leader can commit nothing. The property was wrong, not the rules.
- Admitting by an ordinary election showed no violation with three replicas (three campaigns, two entries). It takes five.
- **Elections never ended if a needed voter's fsync took a second or more.** Retries were capped below that, so each campaign ended the last
  before the slow vote arrived. In the simulator, with one 2 s disk of five and five seeds, the former leader did not serve within 120 s of a power cut
  or of two wipes. Retries now back off as far as the slowest *needed* disk requires: 6-10 s and 12-20 s.
- **Fixed, only with trusted disks; reasoned, not reproduced.** For 300 ms after founding, a replica's report of the leader may still show an
  empty log. If it campaigns then, a replica that has just acknowledged a write and been wiped marks its disk whole. Should both restart before
  they catch up, both are trusted, and the write can be lost. Without the flag, the mark gives no vote.
  The first fix withdrew the mark when the log began to fill. That made an innocent disk count as emptied, and 6 of 100,800 seeds then waited for an
  operator. The mark now stays but is `Provisional`, and so earns no trust, until the replica has been confirmed.
