# A client that gets cheaper when it falls behind

**Problem.** With 3,000 clients in one process, a stall of 100 ms sometimes became seconds of failed commands while the replicas stood idle.
A scheduler with thousands of calls in flight is the same program. We sampled that process through several collapses, and found three things.

**1. Memory.** In one collapse it used *less* CPU than usual (3.5 cores against 5.1) and grew by 400 MB a second, which seems to be all
that the virtual machine would supply. Each waiting command costs its application a goroutine. Our `Put` took 3,280 bytes of stack, which
with the caller's own frames meant an 8 KB stack, and copied the value once more than it had to.

| One 1 KB `Put` | Stack below the caller | Allocated, with the caller's context |
|---|--:|--:|
| through clientv3's `KV`, decoded by the caller | 3,280 B | 1,953 B |
| encoded directly, decoded by the link's reader (c9040b0) | 1,424 B | 546 B |

The process's steady growth fell from 190 to 110 MB a second. The same three faults then failed no command, against 109,566; one run each, on a busy machine.

**2. Wake-ups.** In another, about a third of the CPU went on timers, selects and channel sends. Every waiting call had its own timer, and
every change of route woke them all. Now one timer for each client sends all hedges and retries, in one write, and a caller wakes once (0e30b64).
We did not time this step alone.

**3. System calls.** Each command was a packet, and a write was 28% of the CPU. A command now waits to share a packet while its link's
previous answer is overdue (b627bd0, 194b51b), so batches grow with the backlog. We ran everyday traffic at 2.8 times 60,000 a second for 5 s, which is more than
the clients' twelve cores can send. The four builds ran in turn, twice:

| Gathering | Commands failed | Stalled, ms |
|---|--:|--:|
| none | 91,420; 56,684 | 5,700; 4,400 |
| all but renewals | 15,517; 23,175 | 3,900; 4,900 |
| **all** | 3,611; 10,551 | 3,900; 4,700 |
| all, and held for up to 50 ms | 9,392; 13,385 | 5,000; 4,800 |

So it raises the ceiling and does not remove it. A first trial on a faster host, with a 4 s burst, had gone from 1,692 failed and seconds at 1,100 ms
to none failed and a worst second of 62 ms; that did not repeat. The price: the first command to follow one that is slow for its own reasons, such as a long
range, waits up to a hedge delay.

**4. Scans.** Through a 10 s loss of quorum the same process held 300,000 waiting calls, used all of its twelve cores, and took 3.3 s to clear them afterwards. We had blamed its collector.
A profile showed two scans, each about a ninth of the time. The minder looked through all of a client's calls every millisecond. And Go's runtime looks through all of a processor's timers whenever one
that it still holds has been moved, which the minder did at every nudge, while each waiting call's context had a timer. Now the calls are in a heap, and a pending timer is replaced, not moved (`7eeaa91`).
One run each: 12 cores fell to 6 during the outage, and the backlog was gone 1.4 s after it. An earlier run of the old code had taken 1.8 s by the lab's measure, against 1.25 now, so it was not always as bad.

**Wrong guess.** We spent three runs on collapses that were the test's own: compilers on the same cores were meant to yield, and did
not, because the kernel shares time between terminal sessions before it looks at niceness. The clients had five cores, not twelve.
