# Refusing a load that could be carried

**Problem.** One day our virtual machine's host took up to half of every core. `writes` then answered 52,000 of 60,000 commands a second and refused the rest, as it had on busy hosts before.
We had put that down to the host alone. But a trace showed a replica's loop asleep for 30% of the time, so something else set the limit.

It was admission. Once answers are late, a door held only what it answers in a tolerable wait, about 30 ms. If an answer takes 60 ms with no queue at all, because each of twenty wake-ups waits for the host,
that is half of what the load needs in flight. Fewer are answered, so the limit shrinks, and the refusals keep the overload alive. With the wait set to 250 ms, two runs failed nothing.

## Options

Single runs in turn, on a host that took 5 to 10 of our 32 cores. *Starved* is 18 s of `writes` on 200,000 keys, which the cluster can carry.
*Overloaded* is 90,000 commands a second for 10 s on one core a replica, which it cannot. The host varied too much to rank small differences.

| Rule | Starved: commands failed | Overloaded: answered a second | Back after, ms |
|---|--:|--:|--:|
| As it was | 49,967; 66,213; 8,845 | 42,300; 32,600; 45,700 | 350; 800; 300 |
| Clients always share eight waits (`035910a`) | 0 | 37,700; 24,900 | 1,250; never |
| The same with four | not run | 35,400; 37,200 | 700; 400 |
| Eight until that is reached, then one for 2 s | 850; 0 | 46,300; 41,700 | 400; 350 |
| **Eight until that is reached, then one for 0.5 s** | 0 | 45,300 | 400 |

A wider window to the leader, and reporting overload only while refusing, added nothing to the second rule. We only reasoned about measuring the wait that has no queue in it: a door that is kept full cannot see it.

**Choice: the last** (`c884b47`). A real overload fills eight waits in a fraction of a second, and is then treated as before. A merely late cluster never gets there.
Only modest clients get the extra room, so that a few greedy ones cannot put a quarter of a second in front of everyone else.

## Old and new, three times in turn

| | Before | After |
|---|---|---|
| Starved: commands failed | 149,673; 178,987; 151,642 | 0; **10,674**; 0 (the host went quiet during the last, so it shows nothing) |
| Starved: p50, ms | 876; 1,080; 835 | 137; 512; 4.8 |
| Overloaded, quiet host: answered a second | 54,400; 54,000; 54,800 | 51,600; 53,100; 55,400 |
| Back after, ms | 350; 400; 350 | 450; **never**, for a later second of 58 ms; 600 |
| Received for each offered | 0.76 to 0.77 | 0.81 to 0.86 |

So a real overload is left 100 to 250 ms later, with perhaps 2% fewer answers. On the starved host `two-slow` at full size then failed 44,314 commands of 5 million, nearly all during its faults, and lost no lease.
On an overloaded host it had [once](baseline.md#the-fault-runs-again-at-8b8417a) failed 1.4 million and lost 3,591 leases, but that was another day and much older code.

The lab's whole `surge`, once with the new rule on a quiet host: 61,700 answered of 225,000 a second, above every later step, and back 400 ms after, with no change of leader or lost lease. That is below the 73,000
of [an earlier day](baseline.md#faults-catch-up-and-overload-at-f67bb53). The old rule was no faster on this day in the table above, so we put it down to the machine. Earlier, on the starved host, both answered 46,500, and the generator fell too far behind to time a recovery.

## What it does not cure

- Latency. The starved runs' p99 was still 300 to 1,200 ms, and some changed leader once.
- Few clients. A modest one holds an eighth of a wait, so a door with eight clients gains nothing, and it takes 64 to gain all. The rule that lost needed only eight; its unit test had 20 clients, and this one's has 200.
- A lasting overload should swing between one wait and eight, and a stall inside one makes the door strict for half a second. Both are from a reviewer's reading.

**Wrong guess.** The first bad runs were with `-disk`, and we suspected the disk and the page cache. Measured alone at last, the disk took 1.1 to 1.8 GB/s in flushes of 1 MiB from five writers.
Record the stolen time with every run: the [earlier misses on the real disk](checkpoint-chain.md#taking-turns-which-lost) have none.
