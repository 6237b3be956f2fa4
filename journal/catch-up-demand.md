# A catch-up states one demand

**Problem.** A replica that had mended was not back in time for the next fault ([B2343](bugs/b2343-slow-catch-up.md)). A piece passed five brakes, and the slowest won. Three of them each promised to outrun the log, in three ways:

| Brake | Its floor was |
|---|---|
| The budget for background work | 1.5 times what is written |
| The disk's owner | a flat 30 MB/s, once the disk's rate was known |
| The link's owner | 5%, growing to half of the link over 30 s |

The other two were the receiver's credit, and a pace for replicas that are still slow. Nothing measured whether a catch-up gained.

**Design.**

- The donor computes one demand: for each receiver, 1.5 times the rate at which what it lacks grows, plus what is left divided by a minute. All four brakes at the donor take that as their floor, and the three rules above are gone.
- The demand is only a floor. Beyond it, a catch-up takes what each owner has spare.
- A read of the log is charged for what it took from the disk, by the kernel's count. Recent log is usually cached, and is then free.
- Each laggard reports its donor. Of two that ask the same one, the one with the higher ID moves to a follower that is free.
- The pace for slow replicas now applies to every receiver, above the demand.
- Each piece says how fast the receiver's lack grows. A receiver that takes in less than that for ten seconds says so in its status.

## What the simulator showed

The simulator's scenarios had 5,000 keys, so their catch-ups ended early. These have five replicas in zones, a log of 27 MB/s, disks of a stated 125 MB/s, and followers that are frozen for 12 s. Each figure is one run.

| Seconds until level, with 2 GB | Before | One demand, free cached reads, and donors shared out |
|---|---|---|
| One laggard, wide links | 9 | 3 |
| Two laggards, wide links | 10 or more, for both | 3 and 5 |
| Two laggards, links of 1 Gbit/s | 10 or more, for both | 7 and 9 |

Two causes were not among the brakes, and reading had found neither.

- **Two laggards chose the same donor.** In one run, with two starved followers, that donor gave each about 30 MB/s for 20 s, while the other follower gave nothing.
- **Raft ignored a whole stream** ([B2410](bugs/b2410-stream-that-raft-ignores.md)). It looked like a slow catch-up, since the donor was sending at full speed.

## The clients' p99

With two laggards of five, every commit needs both donors. On links of 1 Gbit/s each donor has about 70 MB/s to spare. These runs have 1 GB, two seeds each, and a healthy p99 of 16 to 20 ms. They came before B2410's fix, so their times are left out.

| What limits a catch-up on the link | Each donor gives, MB/s | p99 meanwhile, ms | Over 25 ms for |
|---|--:|--:|--:|
| Only the link's owner | 85 to 95 | 22, 24 | 0.4, 1.5 s |
| The owner, held at nine tenths of the capacity | 72 to 80 | 15; and 22 where one donor had no measure | 0, 1.0 s |
| The pace of slow replicas: cut by 0.7, growing by 0.5% | about 60 | 19, 20 | 0.1, 0.1 s |
| The same, cut by 0.9, growing by 1% | about 70 | 21, 21 | 0, 0.1 s |

The last let replicas that were still slow fill the link again, and two runs of `TestReplicasThatAreStillSlowCatchUpOnlyWithWhatIsSpare` failed. **What was kept** cuts by 0.7 only what exceeds the demand, and regains the demand in each second.
Without that quicker growth, catch-ups took 7 to 13 s. With it, and 2 GB, both laggards were level within 10 s on four seeds of four, and the whole run's p99 was 20 to 22 ms. So a catch-up on full links still costs a few milliseconds.

Five real replicas with links of 1 Gbit/s took 29 MB/s of puts on a very busy machine, before that growth was added. Two were paused for 12 s. Each row is one run.

| | Level after | The median put, before and meanwhile |
|---|--:|--:|
| Before the pace applied to them | 6.5 s | 3, then 7 to 9 ms |
| With the pace | 6.5 and 7.5 s | 2, then 4 to 10 ms |
| With `--link-mbit` too, so that the owner paces | 6.5 s | 2, then 3 to 4 ms |

**The wrong guess** was that the link's owner guards against this. It stood aside throughout. A stream is clocked by its credit, so it fills the link with a queue of a few milliseconds, and the owner waits for one that lasts 20.
A first attempt slowed the growth of the owner's rate during a catch-up, and changed nothing for that reason.

Holding the owner at nine tenths was best where it applied. It lost because it needs a measure of the capacity, which such a stream never gives, and a new rule to find that a link has mended. It also sees no queue outside the machine. The probes see both, and that pace already existed.

## Seconds that were lost elsewhere

Each was found by reading one run second by second. Only the first and the last have a test of their own.

- **A starved replica failed its donors for its own fault,** and avoided them for up to 8 s after it had mended. It now forgets those trials.
- **A replica that had been frozen counted as slow for 2 s more,** and so had no floor. That memory is for delays which a full link can hide, and no longer applies to long pauses.
- **A test of a link sent padding ahead of the pieces.** The laggard left three donors in a second as silent, and ended at the leader. A donor now sends its own receivers no padding.
- **The leader logged a rejoin entry every 100 ms** for a process that had yet to fetch the first. On a link of 2 kB/s those took half of it. `TestAFollowerOnANarrowLinkCatchesUpAmidSmallerEntries` had passed in its last second, and failed once every message grew by 15 bytes. It now needs 23 s of its 30.

## A hurry that gained nothing

Every brake yields when clients are late, and the demand follows the writes. So when a second pair of faults makes commits wait for a laggard, its catch-up seemed to be slowest just when it is the only cure.
[A patch](data/catch-up-hurried.patch) made what is left due in 2 s whenever too few voters were both well and level. It was taken out again, since the links and the laggard's own disk are then the limit:

| The second pair comes | Without | With |
|---|---|---|
| 4 s after the first has mended, on links of 1 Gbit/s: failed commands, two seeds | 2,100 and 650 | 350 and 1,150 |
| 1 s after, on wide links: recovery, three seeds | 3.1, 2.6 and 2.4 s | 2.7, 2.6 and 2.4 s |

So on links of 1 Gbit/s, a second pair that comes before the first is level can still fail commands. Four of the five replicas are then slow or behind.

## Not done

- **A laggard has one donor at a time.** On links of 1 Gbit/s, that makes up 12 s in 7 to 10. Three donors together could do it in 4, but the fetcher is built around one stream. With heavier writes it never ends ([B2413](bugs/b2413-laggard-amid-bulk-writes.md)).
- **Trials remain,** beside the ranking and the race. They also move a copy to a faster donor, and pass over one that gives whole pieces too seldom.
- **A demand of three times the log** would make up any fault in half of its time. As a floor it would go before clients' answers, so it was not tried.
