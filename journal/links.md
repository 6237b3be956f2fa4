# Long paths, full links and backlogs

**A link is judged by two things that load does not change: its least round trip, and what it delivers while data waits for it. Backlogs and
hedged copies are kept off the leader's link, and so need no pacing there.** All figures are the simulator's ([raw](data/links-ablations.txt)).
None of this has run on real replicas under load.

| Scenario | Before, at `ec18212` or without the rule | After |
|---|---|---|
| 0.75 to 1.1 ms each way on the leader, or on it and a follower: p99, against 2.7 ms | 5.5 to 7.0 ms for good | 2.6 to 2.9 ms, after one change |
| The leader is cut to 400 Mbit/s in a burst, on hosts that pause: time to the change; stalled | 219 to 327 ms; 400 to 500 ms | under 75 ms; 100 ms |
| Every link is too narrow, and load creeps to twice it: changes of leader | 5 | 1 |
| The same in a burst (`narrow-links`) | 4 | 1, on four seeds of four |
| A follower thaws while the leader's link is 73% full: p99 of the whole run; changes | 177 ms; 1 | 7.8 to 9.0 ms; 0 |

## A path that has grown longer

A write crosses the leader's links in two round trips, so 1.5 ms more doubles a p99 of 2.7 ms. The rule on standing delay needs about 2.4 ms.
The [old floor](detector.md) caught 0.5 ms, but a leader's own traffic does that to a virtual machine, and it deposed dozens of healthy leaders there.

| Option | Verdict |
|---|---|
| The least round trip, against a quorum's least | Not built. A replica in the next zone would be convicted for ever, which `TestDistanceIsNoFault` forbids. |
| Change the leader, with no verdict | Not built. It needs a second ranking of successors, and leaves clients on a delayed follower. |
| **The least round trip, against the link's own best, by a margin that follows the harm** | Chosen. |

The margin is the p99 of a quorum's round trips plus half a sync, which is half the p99 of a write. Noise and load raise a quorum's *slowest* replies far more than
anyone's *quickest*, so the margin grows faster than what it guards against. On quiet machines it is about 1 ms. The rule changed no row of
the scenarios' table except `narrow-creep`, whose failed commands moved by under 1%.

## What a full link delivers

The kernel gives the bytes acknowledged (`TCP_INFO`), and those that have not left the machine (`SO_MEMINFO`). A link is *full* once, for 20 ms, most peers'
connections have held data from before the previous look. A long path holds none. On a real socket behind a token bucket of 10 MB/s, the meter read 18 in its first
window and then mostly 9 to 12.

- **Full at under 60% of what it carried in the last second** cannot be load or a pause, so that verdict need not outlast the noise. The wait for noise is the likely cause of the real `peak`'s
  long stall: the simulator showed 77 ms on quiet hosts, and up to 327 once they paused for 0.5% of the time.
- **Full at a rate at which another's was, with nobody known to do a quarter better,** means that the next leader would be no better. Only a leader fills its link, so
  this costs one change to learn. The former leader's rate may be a third lower, since its clients were still using the link.

## Backlogs

Raft sends a follower up to 64 MB at once. Pacing that would still spend the one link that every quorum waits for, while the followers' links are nearly idle, and a paced
way to fetch from a follower already existed. So the leader sends no entries to one that is 100 ms behind, and tells it to fetch. Probes then have little to queue behind.

That alone did not help much. A queue of 10 ms made clients hedge, each hedged write crossed the log twice, and a link that was 73% full stayed full.
So the leader now leaves out a write whose first copy the forwarding door has yet to apply. It costs three map operations a write, which the simulator does not charge for.

## Each rule, and what fails without it

| Rule | Without it |
|---|---|
| A longer path | `TestAMildDelayIsLeftBehind`: six cases of eight |
| A narrowed link | `peak-bandwidth-pauses`: 219 to 327 ms to the change |
| Its verdict does not wait out the noise | The same: 148 to 242 ms |
| A full link is reported at once, on the control lane | The same: 90 to 102 ms |
| No link counts as narrowed at a known limit | `narrow-links`: 2 changes on two seeds of three |
| A shared limit keeps the leader | `narrow-creep`: 5 changes |
| At that limit, silence may last as long as a megabyte takes | `narrow-links`: 2 or 3 changes on four seeds of six |
| The former leader's rate may be a third lower | `narrow-creep`: 2 changes, with 112 MB/s against 149 on like cards |
| A link that proved narrow is passed over as a successor | `two-narrowed`: it is elected again, and recovery takes 1.2 s |
| Laggards fetch | `thaw`: a change of leader, and p99 of 22 to 25 ms for a second |
| Duplicates are left out | `thaw`: a change of leader, and 153 ms, on one seed of two |
| Appends resume with no gap | `thaw-slow-disk`: single seconds at 15 ms, long after the thaw |
| Entries that a follower has are not sent again | The same: a change of leader on seed 2 |

## Wrong guesses

- **That a leader at a shared limit should have no verdict.** Its clients then stayed, their answers took a fifth of its link, and 325,700 commands failed against 246,000.
  The verdict stands, and only the change is withheld.
- **That any data waiting means a full link.** A look just after a write nearly always finds some, and a link that was 60% full read as full at half its rate.
- **That a narrowed link is a gross fault, beyond the budget.** Clients' reads crowd out the peers' messages, which looks the same: 6 changes in 1.4 s.
- **That a slow disk should earn a follower more time to lag.** A thawed replica reports a sync as long as its freeze, and was sent the whole backlog.
- **That 200 ms would do for a laggard.** What was already in its socket still cost a change of leader on one seed in four.
- **That a door's last report tells what it has applied.** It is up to 50 ms old, and a retry got a timeout in place of its real error. Each batch now says.
- **That Raft would find its own way back to a laggard.** Its rejections wait for the follower's disk, and with 300 ms syncs the follower was a laggard again by then, over and over.
- **That a laggard can always fetch.** Two that lacked the same entries asked each other for ever, and with the other followers down nothing was committed. Three seeds of 8,000
  found it, after `035aa48` had passed every test. A donor must now be ahead, or else the leader sends them (`TestLaggardsDoNotAskEachOtherForEver`).

## What is still wrong

- If two leaders in turn are capped at rates within a third of each other, and no link has ever carried a quarter more than the second, the second stays although a third replica might do better.
  Telling that from links that are all narrow needs a second change, or a test of the followers' links. That is [since put right](bugs/b84-slow-leader-kept.md).
- A replica with a capped link looks well as a follower. It can still be elected again if another follower is slow too.
- Only the peers' bytes are counted, not the clients'. A queue beyond the machine, in a switch or a hypervisor, is seen only once TCP holds data back.
- A delay under the 2 ms margin that comes in spells of under 350 ms drew no verdict ([now 45](bugs/b84-slow-leader-kept.md)). One that lasts keeps its verdict until it ends, or the replica restarts.
- A replica that has always been 3 ms or more further away than a quorum still has a verdict, by the older rule. It answers its clients and costs at most one change of leader,
  but etcd's own clients are [treated as for any verdict](../docs/etcd.md#when-a-replica-is-slow).
