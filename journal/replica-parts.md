# Giving the replica's state owners

## The problem

At `4b0db4ab`, `Replica` had 394 methods in 51 files. Its comment said that one file changed each part, but seven files assigned to the
election's state and five to the record. The restart rules alone were 89 methods, in a private dialect: floors, eras, footing, ousting.
Those rules are what keeps an old disk from losing a write, so none could be dropped. Standbys were to be built on them next.

## What was chosen

Each rule moved to a type with private fields, in a package of its own. The loop shows it a `group.View`, and carries out what it returns.

| Step | Packages | Methods left |
|---|---|--:|
| Restarts | `rejoin`, `forks`, `group`, `memlog` | not counted |
| Lease ticks and disk limits | `leaseclock`, `disklimit` | 271 |
| Elections and members | `election`, `handover`, `reconfig`, `authority` | 226 |
| Reports and status | `gossip`, `router`, `serving`; parts of `direct` and `fanout` | 170 |
| Raft itself | `raftnode` | 150 |

The aim of 120 was missed. What is left is about 35 exported methods, the loop around Raft, and the code that joins catch-up and the frontend to it.
It could be made fewer only by inlining, or by parts that point back at the `Replica`. Neither gives any state an owner.

## Options

These were weighed on paper, and only the chosen ones were built.

- **A view for each part, or one for all.** `frontend` has its own. But ten parts wanted the same roster, reports, term and log, and the same questions
  about quorums. One `View` answers those once. It is made for each call, since a call to Raft in between may change the term.
- **Callbacks, or returned decisions.** Several rules acted in mid-thought: adopt a term, then look again. With callbacks they would have moved unchanged, but a part could then be
  re-entered with a stale view. So each such rule was cut where it acts, as in `MayRenewClaim` and `RenewClaim`. One callback that acts remains, `reconfig.Config.NextIndex`:
  a roll call begins deep inside `members.Decide`, and asking before that would change how entries are batched.
- **One struct for all that is known of a peer.** Every part could write to it. Shared facts stay in `group.Peer`, and the rest is in each part's own `PerPeer`.

## How we knew that nothing changed

Each step was run beside its parent in the simulator. The digest of a run covers every message and answer with its time. For this work it also covered every
log line, stored record and status. Each step matched in 490 runs: 25 seeds of each family, and the scripted tests of restarts, risks, forks, restores and members.
The second and fourth steps also matched in all 321 tests of package `sim`.

- **A wrong guess.** A candidate used to count its own vote by building a whole report, and that looked free of effects. But reading the meter of loop delays moves
  its window on. Without that read, five runs reported a delay 3 µs apart. It became a commit of its own, so that the move itself changes nothing.
- **Patches that apply need not build.** Three planted bugs still applied after a rename, and no longer compiled. `scripts/planted-bugs` shows that as `NOT CAUGHT`.
- **Two scripts had stopped catching their bugs,** because of rules that were added meanwhile. The fetcher now takes longer to return to a donor, so `fetched-entries-under-old-leader`
  ended before the harm. It waits twice as long. A late vote is now dropped for its old progress mark, so `roster-changes-during-campaign` hides those marks. Both expect what they did.

## Cost

Five replicas were simulated for 4 s, at 5,000 calls a second. The first step cut the allocations from 6.32 to 6.14 million, and the next three added none.
Making views is 1.6% of that run's profile. CPU times varied by a third from run to run on a busy machine, so they show nothing either way.

The comments in each `limits.go` give a reason for each value. Where one cites no figure, the reason was worked out afterwards, and was not measured.
