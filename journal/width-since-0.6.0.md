# Width since 0.6.0

About 150 commits of fixes followed the release `6af32f7c`, and several touch the write path. None had been timed.
The aim was that no ceiling, lone call, quiet cluster or replica's memory be 5% worse, and then to win back [the 13% that the flood of gets lost](gathered-input.md#results) before that release.

**By the medians, no rate, lone call or quiet replica is 5% worse. But two floods of writes from 24 connections in five were 28% slower,** and the cause is not known. Peak memory after a flood from 1,000 connections is 7% higher, with 9% more written.

**The 13% were not won back.** Five small changes save about 6% of a get's processor time. The flood of gets is 7% above the release, but 3.5% of that was there before them, and a direct comparison showed no gain in rate.

## Method

Five replicas had four cores each, and the generator twelve, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each replica had its own network namespace, data in memory, and a sync of 1 ms. No answer was checked.

Each run started a cluster and loaded 300,000 keys of 1 KB. Then came, in this order:

1. One caller's puts, and then its gets, at a follower, through etcd's client, for 1.5 s each.
2. A pause of 4 s, and then 2 s in which the replicas' mean processor time and resident memory were read.
3. A flood of linearizable gets from 1,000 native connections for 4 s, and one of puts from 24 for 6 s. Keys were drawn by Zipf's law.
4. On a new cluster, a flood of puts from 1,000 connections for 6 s.

Peak memory is the replicas' mean after a flood of puts. It follows how much was written.

## The fixes alone

The two versions ran in turn. A warm-up is in brackets, and the medians leave it out. The host took at most 1.6 s from any run of 43 s.

| | `6af32f7c` | `08199163` | Ratio |
|---|---|---|--:|
| Thousands of writes a second, 24 connections | (198) 367; 396; 414 | (285) 377; 380; 376 | 0.953 |
| The same, 1,000 connections | (297) 378; 344; 355 | (337) 344; 325; 356 | 0.968 |
| Thousands of gets a second | (1,081) 1,645; 1,566; 1,534 | (1,581) 1,620; 1,602; 1,628 | 1.035 |
| A lone put's median, ms | (2.95) 2.62; 2.77; 2.76 | (2.73) 2.67; 2.90; 2.71 | 0.98 |
| A lone get's | (1.26) 1.18; 1.13; 1.10 | (1.17) 1.10; 1.22; 1.17 | 1.03 |
| A quiet replica's cores | (0.131) 0.126; 0.142; 0.125 | (0.132) 0.130; 0.127; 0.126 | 1.00 |
| Its memory, MiB | (719) 706; 688; 693 | (697) 706; 694; 706 | 1.02 |
| Peak memory, 24 connections | (3,495) 4,183; 4,253; 4,401 | (3,737) 4,385; 4,337; 4,300 | 1.02 |
| The same, 1,000 | (3,761) 4,186; 3,846; 4,071 | (3,910) 3,924; 3,920; 4,120 | 0.96 |

Every pair of ranges overlaps. In the flood from 24 connections p99 was 529 to 761 ms, against 374 to 437. That is the time in the flood's own backlog, and we did not find why it rose.

## With the work on speed

`60b1cc87` also has the changes below, and those to [the log's new space](new-space.md), the peers' transport and batching. The host was busier, and more so in the release's runs, which favours the new version.

| | `6af32f7c` | `60b1cc87` | Ratio |
|---|---|---|--:|
| Seconds that the host took | (16) 12; 9; 8; 17; 94 | (12) 35; 2; 0.6; 34; 0.8 | |
| Thousands of writes a second, 24 connections | (196) 367; 406; 421; 403; 389 | (323) 403; 402; **287; 292;** 415 | 1.00 |
| The same, 1,000 connections | (266) 312; 320; 297; 303; 300 | (247) 319; 280; 329; 329; 341 | 1.09 |
| Thousands of gets a second | (1,078) 1,448; 1,504; 1,450; 1,441; 1,433 | (1,497) 1,496; 1,551; 1,628; 1,506; 1,637 | 1.07 |
| Microseconds for each | 10.7; 10.5; 10.8; 10.7; 10.3 | 9.8; 10.0; 9.7; 9.9; 9.6 | 0.92 |
| A lone put's median, ms | (2.55) 2.85; 3.11; 2.96; 2.99; 3.67 | (2.86) 2.96; 2.96; 2.93; 2.93; 3.09 | 0.99 |
| A lone get's | (0.79) 1.13; 1.37; 1.29; 1.25; 1.91 | (1.21) 1.32; 1.23; 1.19; 1.26; 1.28 | 0.98 |
| A quiet replica's cores | (0.112) 0.146; 0.148; 0.152; 0.123; 0.162 | (0.144) 0.153; 0.136; 0.142; 0.142; 0.140 | 0.96 |
| Its memory, MiB | (704) 674; 689; 705; 692; 684 | (682) 694; 698; 674; 712; 701 | 1.01 |
| Peak memory, 24 connections | (3,034) 4,179; 4,342; 4,550; 4,272; 4,190 | (3,953) 4,365; 4,327; 3,733; 3,743; 4,669 | 1.01 |
| The same, 1,000 | (3,472) 3,668; 3,819; 3,555; 3,698; 3,616 | (3,291) 3,861; 3,714; 3,938; 3,956; 4,088 | 1.07 |

**The two slow floods look like a limit, and not like noise.** Their rates agree within 2%, one had a calm host, and all five replicas used only 2.7 to 2.9 cores. By the means, that ceiling is 9% lower.
The warm-up of `08199163` looked the same, at 285 thousand, so the cause is probably among the fixes. The release's only slow floods were its warm-ups, at 3.2 cores or more.
Our guess is that `writerate` holds writers to a disk's rate that has not been learnt yet. Four later floods on another machine logged `QuorumWriteRate`. It fell to 300 to 350 MB a second, which is about the slow floods' rate, while a replica still assumed a disk of 100. It then passed 1,000 within a second or two, and none of the four was slow. So the guess fits, and is not proved.

From 1,000 connections, p99 was 674 to 1,617 ms against 521 to 783.

## Timing a change of 1%

Whole runs in turn differ by 4% or more. So **each replica of one cluster ran a different build,** and all five met the same flood of gets at the same moment. The generator counted answers by replica.
Builds were shuffled over 33 clusters of 2.5 s each. The logarithm of each figure was fitted as a sum of effects: of the build, the cluster, the replica's cores, and of leading.
That gives a standard error of 0.4 to 0.7% for a build in three minutes. This was on a second machine, with 32 Intel cores and 100,000 keys.

It suits processor time for each get. **It does not suit the rate,** since the replicas share their rounds of reads and their generator.

The first series added one change after another to `58f182ed`. The second left one at a time out of them all. A get took about 7 µs.

| Change | Processor time, first series | Second | Rate, first; second | Kept |
|---|--:|--:|--:|---|
| Most calls pass the hedges' gate without its mutex, or a reading of the clock | -2.3% | -2.1% | -3.8; -1.8% | yes |
| Two counters that every call writes have cache lines of their own | +1.3% | -2.0% | +0.6; +2.8% | yes |
| The loop prefetches the calls of reads that have ended | -3.7% | | +1.0% | yes |
| A table of shares remembers the row that was opened last | -3.1% | | +4.1% | yes |
| Fewer allocations, in the state loop and outside it | -1.2% | -1.0% | -2.0; -2.3% | the state loop's |
| The flusher prefetches bodies | -0.6% | -2.0% with the next | +0.2%; +1.7% with the next | no |
| The poller prefetches the memory after each new call | -0.3% | | +1.3% | no |
| A request is cleared in place | -0.4% | -0.2% | +0.4; +0.2% | no |
| **All** | **-10.0%** | **-8.3%** | +1.7; -1.0% | |

The series disagree about the counters. The second has the smaller error, and asks about the code as it is.
In the state loop a short read now allocates only its response. `BenchmarkScatteredGets` took 1,643, 1,434 and 1,423 ns before that, and 1,358, 1,299 and 1,264 after, in turn.

[What was not kept](data/width-not-kept.patch) is small or doubtful. The two prefetches would make the native server import a package of the core, which the layers forbid, for 1 or 2%.
Taking even a short queue of answers from a pool went with a lower rate, and the clearing did nothing: the profile had probably charged it for another line's wait for memory.

## Why the rate did not follow

This too was on the second machine. Three replicas of one build, with twenty cores for the generator, ran eight times each in rotation. The new builds still had the two prefetches.

| | Thousands of gets a second | Median | Microseconds a get, median |
|---|---|--:|--:|
| `58f182ed` | 1,412; 1,513; 1,446; 1,421; 1,412; 1,524; 1,737; 1,667 | 1,480 | 6.44 |
| With the changes | 1,421; 1,441; 1,394; 1,369; 1,541; 1,519; 1,696; 1,500 | 1,471 | 5.78 |
| With all but the gate's | 1,392; 1,539; 1,483; 1,419; 1,384; 1,577; 1,682; 1,544 | 1,511 | 5.87 |

**Four cores have one poller, and that is full.** It ran for 0.88 of each second, beside 0.66 for the consensus loop and 0.58 for the state loop, and the threads together waited 0.6 s for a core. Most of the saving is in those two loops and the flusher.
We had expected the checks of frames and records to be the limit, but the two large ones are not on the poller.

Of the poller's 1.7 µs a get, the kernel has 0.4, allocating a call and first touching its 480 bytes 0.4, the queue to the loop 0.27, and three readings of the clock 0.13. No other part has 0.1.
A second poller, by way of `GOMAXPROCS=8` and not 7, gave 1,593, 1,544 and 1,513 thousand against 1,489, 1,585 and 1,482, for 16% more processor time a get.
What is left to try is to queue all the calls of one read together, under one lock and one reading of the clock.

## A step of the loop has nothing large to save

At 2,000 puts a second the consensus loop is under half of a replica's time, and a third of that is writing to peers. The policies that run at every step are spread thinly: all that judges slowness is a tenth of the loop, and no function of ours has 1% by itself.
Running them less often would change when the core decides, so nothing was changed.
