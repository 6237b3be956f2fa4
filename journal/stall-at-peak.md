# The stall at 150,000 a second, and what follows a fault across zones

**The stall was in the generator's process, and is not fixed.** The client now makes less garbage, which only puts it off. A longer run still meets it.

## The stall

`two-slow -rate 150000 -clients 1000` [stalled near second 76](musts-measured.md), three seconds into its last pair of faults. `large-fleet` did near second 68, in its own last pair.

**Wrong guesses.** Healthy replicas waiting for a lossy one's batches; a donor burdened by a catch-up; clients going back to a slow replica. We read the code for each before looking at a run.

**How we knew.**

- Metrics taken twice a second, on a busy machine, showed the three healthy replicas idle through the stall. They held no calls, answered the few that came in under 10 ms, and gained no connections.
- The referee touches 38 GiB of heap in advance, and collects only when that is used up. A probe in its process showed page faults rising from 3,000 a second to 110,000 as it ran out. Then came one collection, during which the probe did not run for 2.5 s.
- On a quiet 32-core machine each workload ran with only its last pair, moved to second 13. They recovered in 100 and 50 ms. Both then stalled with no fault, from seconds 73 and 66, and 656,781 and 724 commands failed.

**Does the client make it worse?** Not by what it sends. In two runs whose generator was short of cores for 37 s, replicas ran 1.07 and 1.03 calls for each that was answered.
But the generator starts a goroutine for each late command, up to 192,000. Their stacks took about 1.5 GiB, and in the stall that must come from fresh pages at the memory limit. We take that to be why it lasts, and did not test it.
A call uses 2.2 to 2.9 KB of its caller's stack.

### B832: needless garbage in the client

| Garbage | Share of 42 GiB, in one profile of an overloaded run | Before, bytes a call | After |
|---|--:|--:|--:|
| An answer of 5 to 64 KB was allocated as a frame, and again as a response. It is now read into a pooled buffer | 12% | 35,563 for 16 KiB | 17,128 |
| Every renewal had a context and a timer for the bypass. The scheduler now starts that when it is late | about 3% | 1,376 | 728 |

`TestAnAnswerOfMiddlingSizeIsAllocatedOnce` and `TestAPromptRenewalAllocatesLittleMoreThanAPut` fail without them. The second change costs a call 100 bytes more stack.
Most of the rest is responses, the caller's contexts and clientv3's operations. Its copy of the endpoints, 2%, is the only way to see `SetEndpoints` at once.

## When a fault ends

In one of three calm runs of `two-slow -rtt 2ms -link-mbit 2000`, the median was about 600 ms for the three seconds after the last pair ended. No command failed.

On a busy machine, at 25,000 a second, the second in which that pair ended had a median of 93 ms, against 13. One donor had 3.5 MB in flight to the replica that had been starved, and every round trip to that donor took over 100 ms.

### B833: a starved replica drew bursts from its donor

Under a quota, every round trip that a replica measures takes the quota's period. Logging showed it taking a path of 2 ms for one of 90 to 190, with a window of 6 to 12 MB. That lasted for half a second after the fault.
The donor sent each grant at once, and with two replicas slow every commit waits for its link.

A replica with a verdict against its processor now keeps to the window that it would begin with. `TestAStarvedReceiverDrawsNoLargeBursts` fails without that.
In a scenario with links of 1 Gbit/s, one follower frozen and another under a quota, one seed gave:

| Quota, cores | p99 in the fault's last three seconds and the next two, before | After |
|--:|---|---|
| 0.05 | 13, 14, 13; 15, 9 | 11, 14, 13; 15, 15 |
| 0.15 | 13, 13, 13; 12, 9 | 11, 12, 11; 14, 9 |

So the gain there is small, and more is left to fetch afterwards. **It is not shown that this was the whole cause.** The simulator never collapsed.
On the busy machine later collapses delayed every link alike: the processes that delay packets share the generator's cores.
The run at 25,000 a second was repeated with the fix, while that machine was less busy. No second after the fault had a p99 over 23 ms, and no sample showed over 0.8 MB queued for a laggard.

**Tried: a donor's budget that backs off sooner** ([patch](data/catch-up-backs-off.patch), with a switch for each part). Its parts were no leeway beyond the usual delay, a cut that is undone slowly, and saved pay that fades.
With links of 100 MB/s the worst second's p99 stayed at 32 or 33 ms, against 9 when healthy. The least pace for two receivers fills such a link by itself. It was not kept.
There a donor can still be judged slow for a moment, and most calls then move to the leader.

## From separate machines

[Those runs](machines-in-zones.md#what-is-still-wrong) named two next steps. Both have tests that fail without them, and neither was measured here.

- **B830: a copy of the state began at the first donor's refusal,** though a donor refuses whenever one sync is slow. Every healthy follower is now asked for the same entries first. The leader is still spared.
- **B831: clients came back slowly.** One that dialled a replica which was still catching up hung up, and tried again after 5 to 30 s. While another replica is slow it now keeps that connection, and uses it as soon as it serves.
  Dialling more often was not built, since a large fleet would then burden the replica that is catching up. Clients still take half a minute to return to one that was only slow, which may relapse.

## Runs afterwards

Each ran once, and no answer was wrong. The first three are of `df799043`, which lacks B833's fix, on a 32-core machine that ran nothing else. *Wait* is as in [musts-measured](musts-measured.md).
The last two have that fix, and ran on the busy machine. Zones means `-rtt 2ms -link-mbit 2000`.

| Workload | Conditions | Failed | Recoveries, ms |
|---|---|--:|---|
| `large-fleet` | wait 109 s | 0 | 0, 50, 100 |
| `two-slow` in zones | wait 29 s | 0 | 0, 550, 550 |
| `two-slow -rate 150000 -clients 1000` | wait 444 s; healthy p99 1,053 ms | **573,457** | missed; all failed from second 85, which looks like the generator's stall |
| `random-4513` in zones | healthy p99 85 ms | 0 | 200, 2,800, 350, 0, 0 |
| `random-4515` in zones | the kernel's own round trip was 660 ms | **664,440**, from before any fault | none could be judged |

Sixteen random scenarios of the simulator, with the same links, failed no command, and recovered within 200 ms.

**Next.** A client that is behind makes more garbage: in the profile above, 9% was calls beyond the 32 that it keeps, and 5% was buffers.
One calm run in zones also had a p99 of 173 ms two seconds after its disks became slow, which made that recovery 2,450. It was not traced, and the simulator does not show it.
