# On a busy host, most stalls are a pause of the leader and the backlog after it

**Conclusion.** `busy-host` misses its target of 3,000 ms stalled by about three times, and so does the old code. An ideal system, given the same pauses, stalls for 1,200 to 1,800 ms.
Our p99 in a window with a pause is about 5 ms above the ideal one, and each 4 ms makes a late window 2.7 times as likely. Over half of that is the backlog after the leader wakes. Nothing that we tried
took more than 0.6 ms off it. One real defect is fixed: the leader's pauses used up clients' hedges, so that calls at a replica which then froze waited for up to 360 ms.
That gains under a tenth of the stalled windows in the simulator, which real runs could not resolve. [Raw figures](data/busy-host.txt).

## The runs

These are full size, with a referee that also recorded each pause and each copy of a call, and did not check answers. None failed a command, and each changed leader three times, once for each fault.
The machine had other work, at idle priority. *Stolen* is how long its cores waited for the host's.

| Code | Stolen, s | `own_stalled`, ms | The ideal system's | Whole p99, ms | Watches' p99 |
|---|--:|--:|--:|--:|--:|
| `9e4ca84` | 18 | 7,800 | 1,500 | 20.9 | 36 |
| `9e4ca84` | 54 | 9,000 | 1,200 | 22.0 | 45 |
| `a2e84b2`, the new design | 9 | 8,700 | 1,400 | 22.1 | 45 |
| `741030f`, with the refund | 57 | 9,100 | 1,400 | 24.8 | 45 |
| `741030f` | 85 | **14,400** | 1,800 | **53.0** | 48 |

So the earlier 13,600 against 7,400 was not a doubling by the redesign: the same design gives 8,700 and 14,400 on different hosts. In the last run all five replicas' loops stood still
for 100 to 250 ms in each of several seconds, outside any injected pause. The second last **took 8,950 ms to recover** from its first fault, because of one such second, which `machine_stopped` did not catch.
The clients were late then too, so we put those down to the host. We have not shown that the old code would have suffered as much.

The new design is a little worse. After a long pause of the leader, the oldest writes at followers are answered in 5.2 ms, and reads in 3.2. The old code takes 4.7 and 2.4, or 5.1 and 2.5 on a noisier host.
The watches' p99 is the worst of 49 updates, and says little: it ranged from 25 to 77 ms in short runs.

## The floor

Each replica pauses 25 times a second, for an exponential 4 ms. A window is late if 1 ms' worth of its commands take over 25 ms, so a pause of the leader does it from about 23 ms on.
That is 0.8% of windows, and a little more for pauses that come close together. With two slow replicas the quorum needs all of the other three, which triples it, and brings many more combinations.

The *ideal system* replays a run's recorded pauses. It has hops of 0.3 ms, a sync of 1.3 ms, no work to do, no time to find a fault, and an entry replica that is never paused.
With real entry replicas and a hedge after 8 ms it stalls for about 500 ms more. With no hedges it stalls for 3,200 to 4,800 ms, so the target cannot be met without them.

## Where the late windows come from

Each late window is put in the first row that fits. The rows for the host and the backlog are judgements, not proofs.

| Late windows, of 970 | `a2e84b2` | `741030f`, twice |
|---|--:|--:|
| The ideal system with hedges is late too | 18 | 19, 24 |
| A fault has just begun | 2 | 3, 5 |
| All five loops stood still for 10 ms or more in that second | 17 | 13, 55 |
| Late only by calls whose entry replica was paused | 14 | 12, 15 |
| **The rest: mostly a pause of the leader or a quorum, and its backlog** | **36** | **44, 48** |

A trace of a leader that wakes shows its loop, its reader of clients and its flusher each busy for about 6 ms, which leaves one core for the peers' readers and writers and the log. The oldest write takes
5.2 ms from there, where the ideal is 2.5. The difference is in several parts of under 1 ms: the leader's long steps, a follower's sync that is already under way, applying some 600 commands, and writing their answers.
Few writes waited for the admission window. Collections marked for 3 to 9 ms, and we did not separate their share. A donor's loop also has gaps of 3 to 5 ms during a catch-up, and about five windows fell there.

## What was tried

The simulator ran six seeds of 150 windows each, with no fault and with two. Differences of under five are noise.

| In the simulator | Late windows, no fault | Two slow | Copies a call, two slow |
|---|--:|--:|--:|
| As it was | 28 | 78 | 1.08 |
| **A declined hedge is refunded as prompt answers come** | 27 | 72 | 1.11 |
| It is refunded at once | 26 | 70 | 1.11 |
| No budget at all | 27 | 70 | 1.11 |
| With none left, ping the first replica, and hedge free if it is silent | 28 | 73 | 1.09 |
| No budget, and hedges after 5 ms | 26 | 65 | 1.19 |
| No budget, and a declined hedge repeated sooner | 31 | 72 | 1.12 |
| No budget, and the delay follows the lower quartile | 25 | 67 | 1.13 |
| Calls avoid the leader | 33 | 84 | 1.10 |
| They do so unless the other replica has a penalty | 29 | 80 | 1.09 |

About 8% of calls were hedged, and a third of those were declined, against a budget of 5%. Refunding at once would let every call in a long stall be hedged again and again. Refunding by prompt answers gives a stall only what was saved before it,
and bounds declined hedges at a quarter of those answers. When a follower freezes on a busy host, p99.9 in that second was 24 to 359 ms in eight seeds, and is now 20 to 35 (`scenario.TestABusyHostDoesNotUseUpTheHedges`).
In real runs, late calls at a paused replica that were never hedged fell from 2,400 to 560. The quiet scenarios did not change. Those in overload moved by no more than they do between seeds, where we ran several.

Three changes were aimed at the backlog. They took turns every 500 ms within one real run, so that they shared the host's noise.

| After the leader wakes, ms until the oldest are answered at followers | Reads | Writes |
|---|--:|--:|
| As it is | 3.3 | 5.2 |
| The reader and the flusher yield their cores during long runs | 2.8 | 4.9 |
| The loop acts on peers' messages before it takes a slice of clients' calls | 3.0 | 5.0 |
| Hedges are declined in a shared stall even if the first replica is silent | 3.0 | 4.7 |
| All three, against none, in another run | 3.1 against 3.6 | 5.3 against 5.8 |

Together they left 33 late windows of 300, against 34. None was kept: the first two change how a saturated replica shares its time, which we did not measure, and the third would slow a change of leader.
The first two are where to begin again.

## What was not tried

- **Replacing a leader after 10 ms, as on quiet machines.** That would happen about twice a second, and is no help with two slow replicas.
- **Reads that do not need the leader.** They are already 2 ms quicker than writes after a pause, so writes set the p99.
- **Followers that count each other's acknowledgements.** It would take the waking leader off the way back. But a write could then be answered before the leader knows that it is committed, so reads would have to wait for the end of the log, and thus for disks.

## Wrong guesses

- **That the leader would wake sooner without clients.** It takes 28% of the calls, not 20%. With none, a real run was no quicker, and every call then depends on one more replica that pauses.
- **That refunds do harm,** as [two runs suggested](late-seconds.md#wrong-guesses). Runs of nearly the same code gave 9 to 48 late windows in 200, so single ones cannot rank a change of a tenth.
