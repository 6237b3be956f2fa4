# The wrong answers that five audits missed

**They lay where our own client, our own traffic and our own schedules never went.** Other people's clients and checks found ten at `9e4ca84`.
Asking what kind of mistake each was found about twenty more, three of them in consensus. So CI now runs checks that were not written here
([etcd's suites](../conformance/README.md), and clients on other protobuf runtimes), fresh seeds, and [scripts](scripted-tests.md) for schedules too rare to be drawn.

| Kind of mistake | First found as | Also of that kind |
|---|---|---|
| Relying on how one decoder behaves | A header sent twice, so three Node campaigners were all elected | Native frames out of order; requests with repeated or mistyped fields read otherwise than by etcd |
| Following etcd where it promises less | A transaction of only comparisons was served stale | MemberList; a read at a revision just seen, called a future one ([the list](../docs/etcd.md#where-etcd-promises-less)) |
| Answering outside the door, which alone knew whether the replica had caught up | `Status` went back by 3,300 revisions | Logins by old passwords; a relay's `Status` and member list |
| Taking equal indexes for equal histories | An abandoned history was served after `accept-risk`; the wrong backup won; clients stayed on a forgotten member | Six more, in [lineage](lineage.md) |
| Progress that depended on a bounded memory | A copy never ended while names churned | Copies paced by the log, which `ignore_value` outruns ([churn](churn.md)) |
| Judging replicas, and never links | [One bad link](bad-links.md) cost leases and silenced watches | |
| Room or time shared between unlike things | Renewals were refused behind writes; a retry prolonged earlier copies | No room for renewals in the inbox; a write that only queued was told "no leader"; any client could claim many shares; an error waited for a flow-control window |
| Guards that no test held | Five could be deleted unnoticed | Three missing guards: [one](scripted-tests.md#the-bug-a-campaign-that-a-unanimous-election-did-not-end) found by scripting, and two below |

## A roster ahead of the log

A replica adopts any newer committed roster that a peer shows it. The argument was that a quorum of its voters holds the entry that made it,
and so elects nobody who lacks that. It holds for a campaign that begins afterwards. **It says nothing of votes and acknowledgements already given,**
and Raft recounts those whenever its configuration changes.

- Seed 20084325 of `TestSeedsWithChangingMembers`, one of 300,000 fresh runs at `416e032`, found the first. A cut-off leader had one
  acknowledgement, from a learner. The others promoted that learner and removed a voter. On hearing the roster, the old leader counted two of three, and
  applied an entry that had been replaced. Script `deposed-leader-hears-of-roster` shows a client being told that such a write succeeded. No disk is lost.
- Looking for the same mistake in elections gave `roster-changes-during-campaign`: a candidate counts a delayed vote under a smaller roster, and leads a term that
  another already leads. No seed has found it. Unanimous elections had a guard for this, which we had thought to be peculiar to them.

A leader now adopts no roster from a peer: it waits to apply its own change, or else steps down first. Simply ignoring the roster would be safe too,
but a leader elected by former members would then never stop. Any campaign is void once the roster changes, which replaces the narrower guard.

Both are in changes of membership, which the spin model leaves out. That gap has now hidden three bugs.

## Fresh seeds

Each batch is up to 100,000 new seeds of each kind of `TestSeeds`, and none was run twice. **A clean batch shows little:** the ranges passed 100,000 seeds
at `046fcae`, and failed five of the next 100,000 on the same store. A seed replays only on its commit.

| Commit | Failures | Cause |
|---|--:|---|
| `416e032` | 3 | The roster, above; two copies of the state that never ended. |
| `b4a47f0` | 1 | A replica that made no progress. |
| `046fcae` | 1 | A disk hung during the one sync that was to show its recovery, so each campaign waited 18 s. It is now timed again. |
| `30f18ab` | 2 | A watcher's hold on the history outlived the start of an import, and kept deleted keys from the sweep. The hash caught it, and the copy started again from nothing. |
| | 2 | While a range's markers were being written, chunks were short, and too many fitted a window. |
| | 1 | What a pass of the defragmenter freed began the next, for ever, and a restart hung. |
| `d74b956` | 0 | All four kinds passed: 400,000 runs. |

## Renewals, and copies of a write

With writes filling a replica and no disk syncing, 27,907 of 40,000 renewals were refused, and the inbox took none at all. Renewals now have their own limit in both,
which no other traffic counts against. It is still a limit: about 48,000 at one replica. Merging renewals of one lease would raise that, but each must hold from
when it was sent, so a later one cannot take an earlier one's answer.

Each copy of a retried write now ends at its own deadline. The write keeps its place in the queue while any copy waits, so a retry never goes to the back.
