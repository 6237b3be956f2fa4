# B1631: a machine that was restored with its memory voted, against what its peers had heard

**The problem.** A snapshot of a running virtual machine takes the process and its record back with the disk. The manual put that beyond the promise, by a proof in which no peer has heard the machine's later life.
Peers nearly always have: each report says how far its sender's log has got. They forgot that at the next report.

**How we knew,** in the simulator. B acknowledges a write that C lacks, and C hears B's reports. The leader loses power, and B is restored. B and C then elected a leader without the write.
And beside a healthy leader, a restored follower that ran on had not caught up after 5 s.

## Options

| Option | Verdict |
|---|---|
| Each process counts its messages, and peers remember the count | The count catches up while the machine is cut off. It also needs a new field, and a new way to lose one's standing. |
| Compare counts of frames when a connection is made | The same, and it is outside the core, where the simulator cannot reach it. |
| Watch the kernel's generation ID for virtual machines | Only some hypervisors give one. |
| Make every reported position a rejoin mark | Reports overtake acknowledgements, which would then be dropped, and each would cost a write of the record. |
| **Remember each peer's furthest position, and make it a rejoin mark once the peer shows less** | Chosen. [Superseding](b1121-second-run-gaps.md) already drops such a process's messages, tells it, and admits it again. No message or format changes. |

A mark at a position that the member really reached cannot supersede its true process, so a false alarm is safe. It is not free, since it drops that process's older messages.
On a slow link with a detour, reports arrive out of order all the time. So a lower position counts only in a vote, in another process's claim, or in the answer to a probe that was sent after the position was heard.
The scenarios with lossy replicas and bad links then raised ten false alarms in all, and passed. Their cause was not traced: an overtaken vote is the likely one.

## What no rule can do

Of A, B and C, C is cut off. In the first run B is paused at time t, A dies, and the network heals. When B wakes, B and C must go on. In the second B runs on after t and acknowledges a write of A's,
A dies, B is restored to t, and the network heals. B and C have the same states and messages in both. It could be refused only by making a pause, with one member dead, stop the cluster.
That case is open, and `sim.TestAMachineRestoredWithItsMemoryElectsNobodyWhoNeverHeardItsLaterLife` shows it.

A second reading (model-labelled) looked for a hole, and found the proof stronger than it says. Leave the pause out of the first run, and let A die at t. B and C must then go on, and B sees what it sees in the second if its clocks were restored too.
So even to stop at every pause would not do. Only a sign from outside the machine could, such as the generation ID above.

The rule covers less than the proof leaves open. A peer forgets the position if it reboots before the restored machine reaches it, though [no longer if it restarts](b2432-restart-forgets-a-peers-progress.md). It also does not remember votes, nor entries acknowledged after the last report that it heard.

**Tests.** `sim.TestAMachineRestoredWithItsMemoryElectsNobodyWhoHeardItsLaterLife` and `sim.TestAMachineRestoredWithItsMemoryCatchesUpBesideALeader` fail without the fix.
The simulator cannot copy a process, so a new one that is confirmed from its start stands in. No real virtual machine was restored.

`model/twins.pml` was searched to the end with the rule:

| Switch | What it shows | Bounds | States |
|---|---|---|--:|
| `SEEN` | Such a mark, made at any time, neither loses an entry nor shuts a process out. | 2 terms, 3 entries | 1,793,416 |
| `SEEN` | The same with a reboot. | 2 terms, 2 entries | 2,987,522 |
| `SEEN RESTORES` | A restore that both peers can notice loses no entry. `BUG_NOBODY_REMEMBERS` loses one. | 3 terms, 2 entries | 352,547 |

## An independent attempt to break it

The rule was read, and its marks were counted in 240 seeds of six kinds, none of which restores a machine's memory. The verdicts are model-labelled.

- **It did not stop the restored process itself** from answering wrongly: [B1730](b1730-restored-process-runs-on.md).
- **B1731: a stray kept raising its member's mark.** Each claim, echo or vote of a process that was already superseded moved the mark up to the true process's latest report, whose overtaken messages were then dropped.
  A sender that a mark already supersedes now raises none. In 40 seeds with second runs, the marks raised fell from 878 to 12. No seed had failed from it. `rejoin.TestAStrayThatIsAlreadySupersededCostsItsMemberNoMessages` fails without the fix.
- No good process was found shut out. Votes and claims raised 22 marks in 160 seeds with noise, detours, zones, upgrades and changing members, and no process gave way there.

The proof holds for a machine that nobody heard get further. It does not cover a restored leader's new entries, which the manual now names.
