# One owner for a replica's link

## The problem

Appends, probes, answers and catch-up shared one queue for the link, beneath the process. On links of 200 Mbit/s, 30,000 mixed commands a second with 66,000 for 5 s
failed about 200,000, changed the leader three times, and had not recovered 21 s later. The queue that load made drew verdicts, clients left those replicas, and the rest carried everybody.
Giving the quorum's packets a higher `SO_PRIORITY` cut that to 12,000 to 43,000, which showed the cause. A cloud's shaper ignores priorities, so the queue has to be in the process.

## The design

Package `linkowner` has it, and [docs/capacity.md](../docs/capacity.md#the-link) the order and the floors.

- **The scheduler keeps no queue** (`bandwidth`). Each class may add to a backlog of its own depth, so priority follows from arithmetic, and each flusher keeps the queue that it had.
- **The rate was at first learnt from markers,** and is now [the device's count](#measured-by-the-device). Asking the kernel about thousands of clients' sockets every 4 ms is too dear. But the device sends in order, so an acknowledgement from a peer proves that all that went to clients before it has left.
- **Only the device's queue counts as a full link.** Data that waits in a socket may wait for loss, distance or a frozen peer. Holding answers back cannot cure those, and would harm clients that know no other replica.
  The cost is that a shaper outside the machine is not seen, and needs `--link-mbit`.
- **The owner stands aside** after a second in which nothing waited, and paces again only after a new measure. A remembered rate would throttle a link that had mended while its clients were away. The detector does remember it.
- **The quorum's messages never wait; new writes do.** Holding appends in the process would delay the probes behind them just as the device does.

## What each step gained

The simulator's surge is `TestFullLinksDrawNoVerdictAndChangeNoLeader`, in zones, with one seed. Its clients were those of `dd9a6d4a`.

| Build | Goodput in the surge, thousands | Failed | Changes of leader |
|---|--:|--:|--:|
| Answers, events and catch-up wait; writes do not | 46 to 54, and 8 to 35 afterwards | 93,780 | 2 |
| New writes wait too, and the peers' bytes are measured by their acknowledgements | 57 to 60 | 0 | 0 |
| The writes' floor is a fifth, and a debt is forgiven once the link has drained | 44 to 45 | 45,590 | 0 |
| Answers that wait hold writes back, and one short queue no longer cuts the rate | 58 to 60 | 0 | 0 |

The third row was made for other cases. With a floor of 5%, a leader's own clients starved while the others' writes filled its link. Without the forgiveness, a write of 200 KB was paid for twice,
once as a debt and once as a wait, and a link that was half used had a p99 of 1.2 s where it now has 0.17.

| Other change | Before | After |
|---|---|---|
| A slow follower is left to the others once the leader's link is crowded | two replicas with 10 ms of delay, on 1 Gbit/s: never recovered, at a p99 of 45 ms | 1.7 s |
| A leader is judged by its capacity, and followers test their links while it queues | [B1152](bugs/b1151-limit-no-longer-shared.md) on 7 seeds of 20 | on none |
| A measure is announced only if it is the first, or far lower | on links of 1.5 Mbit/s, 105 writes failed | none |

## Real replicas

These ran on 16 cores of a machine that was busy with other work, with the surge's load on another seed, so they are a guide only. The load generators were late in each.

| Build | Links | Goodput in the surge, thousands | Failed | Changes of leader | p99 is back |
|---|---|--:|--:|--:|---|
| Before | 200 Mbit/s, 2 ms; the delaying processes collapsed too | not recorded | 312,323 | 4 | not in 9 s |
| The owner, and the clients' new queue | 200 Mbit/s, no delay | 53 to 58 | 8,372 | 0 | in the sixth second |
| The same, at half the load | 100 Mbit/s, 2 ms | 23 to 26 | 24,390 | 0 | in the sixth second |

With a leader's link cut from 2,000 Mbit/s to 100, and then a slow follower, the leader was replaced once, and the recoveries took 300 and 100 ms.

## Wrong guesses

- **That the frontends' windows bound the quorum's traffic.** They do, at 128 KiB each. Sent four times over 200 Mbit/s that is 20 ms, and the device's queue stood at 60 to 75 ms with every answer held back.
- **That one marker can stand for all bytes.** A leader writes to its four peers in turn, so the first one's acknowledgement says little of the others'. A link of 200 Mbit/s measured 433, and then 20. Only clients' bytes go by markers now.
- **That priority could only help the leader.** Slow followers get no copies from frontends, and used to fall behind and fetch from a follower. With appends first they kept up, at 40 MB/s each of the leader's link.
- **That a window of 100 ms is exact.** On a busy host acknowledgements come in clumps. A real link of 100 Mbit/s was said to have carried 146, and drew a verdict for being full at 87. What was carried is now taken over 200 ms.
- **That markers are spread evenly among the answers.** A replica that had been held up wrote a megabyte between two looks. A real link of 200 Mbit/s then measured 19, and drew a verdict.
  That cause was read from the queue's length, and reproduced in a unit test. A window now lasts until the bytes whose order is unknown are under half of it.
- **That a class asks once for each piece.** The first scheduler forgave all but the last of several writes after one grant, which multiplied the floors.

## Measured by the device

Markers gave [two more false readings](bugs/b1920-link-measured-falsely.md), after the three above. All five came from inferring what the link had sent from what had been written or acknowledged.

| Option | Outcome |
|---|---|
| The device's count of bytes, by `RTM_GETSTATS` | Chosen. It replaces the markers, their interpolation and the doubt about their order. |
| Limit what clients' sockets hold | Not tried. The error would still grow with the number of sockets, and loss and the gateway would remain. |
| The count in `/sys` or `/proc` | Not tried. The first may be of another network namespace, and the second lists every device at each look. |
| The queueing discipline's backlog | Not tried. It would give the queue's length too, but a container's device often has none. |

The count includes other processes' bytes, so it gives the link's rate and not this replica's share. Peers on the same machine give no measure. A read took 22 µs on a busy machine, and there is one for each look. A driver that counts only once a second is measured that much later.

These are the capacities that a leader reported, in Mbit/s. There were three real replicas in network namespaces, with links of 100, and etcd's Go clients. Each cell is one run of 8 s, and no answer was wrong.

| Clients | By markers | By the device |
|---|---|---|
| 12 that ask for 1 MiB each, pause their reading and resume | 99, then 227 | 91 to 98 |
| 128 calls at a time for 8 KB | 96 to 112 | 90 to 102 |
| The same with TLS | 63 to 107 | 88 to 89 |

The machine was several times oversubscribed during the second column, so latencies, verdicts and changes of leader cannot be compared.
In the first, the calls for 8 KB got 57 Mbit/s without TLS, where 390 failed and the leader drew a passing verdict as they began, and 81 with TLS, where none failed. The leader stayed in both.

The new measure took `all-narrowed-large` from six changes of leader to seven, one over its limit, though every reading was true. In three of those, a leader handed over because its own queue had made its links slow.
A leader whose owner explains the wait, and whose link is no narrower than the others, now stays.

| Build | Changes of leader on seeds 1 to 6 | Failed, in all |
|---|---|--:|
| Markers | 6, 4, 4, 4, 1, 5 | 7,670 |
| The device's count | 7, 3, 4, 2, 2, 3 | 8,380 |
| And a loaded leader stays | 5, 4, 2, 2, 2, 2 | 7,590 |

A rate that is far too low is given up once the link has carried 1.5 times as much, whatever the true rate. In the model that took 0.6 to 0.8 s, from 0.6, 5 and 25 MB/s to 125.
That needs clients who ask for more. Otherwise the detector keeps the old capacity, so a false measure must be prevented and cannot be left to heal.

## What it does not do

- A queue outside the machine is not seen. Rising round trips would show it, but so would a host that pauses or a longer path, and holding answers back cures neither. It was not tried.
  So package `uplink`, the row of overloaded leaders, the shared limit and the donor's pace for slow replicas all remain, for those links.
  Package `background` remains too, since it guards the processors, which have no owner.
- What clients' sockets already hold is not paced: [B1922](bugs/b1920-link-measured-falsely.md).
- A link that is only just wide enough never has a queue for 20 ms, so [B435](bugs/b435-nearly-wide-enough.md) is as it was.
- A leader that must send every write itself, because the operator stated a far higher rate than it has, answers fewer commands when overloaded: 345,000 failed in `narrow-creep-unspread`, against 238,000, though it is no longer replaced.

## When the owner acts

Once the network device that leads to the peers has had a queue for 20 ms, the owner takes the rate from that device's count of bytes, which it reads over netlink. It finds in about a second that a link has mended, and stands aside after a second in which nothing waited.
