# A check of standbys, swaps and seconded reads

**Swaps could lose an acknowledged write ([B1890](bugs/b1890-late-word-from-a-standby.md)), which is fixed. An older rule has the same fault ([B1891](bugs/b1891-late-word-from-a-learner.md)), which has since been fixed too.**
No wrong answer was traced to a standby's reads, or to a follower's request that completes its own quorum. A model that wrote none of this code did the check, and every verdict here is model-labelled.

## How

The code was read against `model/swaps.pml`. Then real replicas and two relays ran under a recorder, on disks that lose what was not synced. Clients of every kind called voters and standbys,
and each answer was replayed by a model of etcd at the revision that it names, and held to real time. The recorder is not in this repository.

Ten runs of 45 to 150 s had three or five voters, and two to four standbys. They made 1,565,248 requests and 192 episodes of faults. 196 swaps finished, 12 of them unasked with a delay of 1 s, and 2 were abandoned.
66 faults were timed by seeing a swap under way. Six runs were from before B1890's fix, and four from after. The machine's load average was 50 to 240, so nothing here is a timing.

## Promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives a minority's faults amid a swap. | Kills, pauses, partitions and lost disks beside repeated swaps (33 episodes), and beside swaps that nobody asked for (25). | Held. |
| It survives a power cut amid a swap. | All lose power, and a minority and other standbys return with old or empty disks, some late (32). | Held. |
| Any number of standbys may lose their disks, former voters included. | After one to four swaps are asked for, the former voters and a minority of the rest go back, and the newcomers are cut off (38). | Held. |
| The same, with messages that are late. | A voter logs the promotion and hears no more, but for the standby's earlier reports. | **Broken: B1890.** Of the short runs that reached that state, 7 of 14 gave wrong answers before the fix, and 0 of 9 after it. |
| Old disks do not go on against the promotion of an absent learner. | The same story while two voters become three, in the simulator. | **Broken: B1891**, also at `dd9a6d4a`. |
| A new leader finishes or abandons a swap. | The standby is killed amid its swap, and sometimes the leader (8). After every episode the voters must be as many as before, within 40 s. | Held. |
| At most four swaps an hour begin unasked. | Three runs went on giving cause for more. | Each stopped at four. |
| A standby's reads are linearizable, and its watches have no gap. | It is cut off from the leader, from its feeders or from all (11), and woken beside a deposed leader. | Held. |
| A seconded read is linearizable. | The network splits amid a swap, with the leader on the small side (30). A frozen leader wakes beside standbys and voters with old disks (15). About half of these had three voters. | Held. |
| A replica with an old or empty disk catches up before it answers. | Each one is read throughout, and gives its whole state at the end. | Held. |
| An abandoned lease ends. | Every run. | Once, 3.12 s late where the recorder allows 3.06 s. See below. |

**The checks can fail.** A build that lets a standby second its own reads showed 17 stale reads within 20 s.

**The late lease** ran out just after the leader and another voter had lost their disks, and no swap was under way. The guarantees allow up to 5 s more while replicas are short of processor time.
That is likely on such a machine, but it was not shown, and the run was not repeated.

## The model and the code

- The steps of a swap, the count of missed swaps, and the two waits agree with the model. The code's waits are wider, since it cannot know which absent standbys have news.
- **The model has no messages.** A standby that is heard says what it knows at that instant. That gap was B1890, and its fix rests on an argument and on tests, and not on the model.
- Seconded reads are in no model. By reading, a request passes the same guards as a heartbeat's answer: the sender is admitted and not fenced, and is no superseded process.
  The leader also has no change pending, and waits for what it has released to far followers.

Random faults found neither bug, here or in the simulator's seeds. Both need a message that is seconds late, within a window of one sync. They came from asking what the model takes for granted.

## Not tried

- Users and TLS. One run with users made no faults, since the recorder could not list the members.
- An even number of voters, `--trust-disk`, `accept-risk`, a restore, or an operator's other changes amid swaps.
- Two live processes of one member, a mixed cluster, and a state so large that a copy takes seconds.
- That no swap begins under overload, `/readyz`, and every promise of latency or throughput.
- The model was read, and was not run again.
