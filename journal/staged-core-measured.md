# The first stages, beside `e153f93`

Five replicas of four cores, on an otherwise idle virtual machine with 32 (AMD EPYC). The referee checked every answer, and none was wrong. Old and new ran in turn, and every run is here. Times are in ms.

## 180,000 writes a second offered, from 300 clients

| Commit | Answered each second | Failed | p50 | p99 |
|---|---|---|---|---|
| `e153f93` | 118,656; 133,090; 99,472 | 1.9 to 3.2 million | 2,135; 1,559; 1,838 | failures |
| `9d62d1f`, still one loop | 169,842; 174,841; 179,944 | 404,066; 204,118; 0 | 96; 27; 30 | failures; failures; 324 |
| `e153f93` again | 122,988; 145,360; 137,614 | 1.4 to 2.3 million | 1,781; 1,328; 1,451 | failures |
| `a7af471`, two loops | 174,333; 179,944; 179,944 | 224,441; 0; 0 | 15; 13; 8.8 | failures; 44; 20 |

The second row has [the sessions' rings](store-per-command.md) and [the frontend's changes](frontend-batches.md). The last adds [the state loop's goroutine](state-loop.md) and two prefetches.
Those two rows did not alternate with each other, and the changes within each were not timed singly here.

**The aim, a clean run with a p99 of 25, was met once in three.** The two misses had one and three changes of leader with no fault, and the run that met it had none. That is the first thing to look into.
The next is the clients, which used 10 of their 12 cores. The replicas used 3 of 4.

The state loop's goroutine by itself (`81b0850`), in turn with its parent:

| | Answered each second | p50 | p99 | Changes of leader | Cores for each replica |
|---|---|---|---|---|---|
| Without | 148,051; 179,944; 170,473 | 1,310; 21; 749 | failures; 580; failures | 0; 0; 0 | 3.0; 2.5; 2.4 |
| With | 176,385; 179,944; 179,944 | 404; 13; 10 | failures; 115; 27 | 1; 2; 1 | 2.9; 3.0; 3.0 |

So it gains, and it seems to be what brings the needless changes of leader. A busy state loop may be taken for a slow one.

## 60,000 mixed commands a second, with faults

All twelve runs were clean.

| Workload | Commit | p99 | Longest recovery | Seconds that the host kept the cores waiting |
|---|---|---|---|---|
| `two-slow` | `e153f93` | 164; 782; 844 | 9,550; never; 0 | 81; 334; 175 |
| | `52a3e5a`, before the stages | 28; 62; 127 | 0; 100; never | 33; 71; 221 |
| `scheduler` | `e153f93` | 9.3; 5.7; 5.5 | 50; 50; 50 | 62; 3; 2 |
| | `2d7e67c` | 5.9; 5.5; 41 | 50; 50; never | 3; 1; 230 |

Every "never" is in a run with over 200 s of such waiting, so these say little about speed. In the quiet runs of `scheduler` a replica used about 5% **more** processor time than before: 1.69 cores against 1.62.

## Fresh seeds

They ran in lots of 2,500 of each of the five kinds, from 910000001, each lot on the newest commit. Of 112,500, nine failed. Seven were late leases: [B430](bugs/b430-laggard-holds-expiry.md) twice, [B432](bugs/b432-stamp-across-auth.md), and
[B433](bugs/b433-clock-behind-state-loop.md) four times. The timings above are from before B433's fix. Two more, at `2d7e67c`, were not mended then. Neither loses data or answers wrongly.

- `TestSeedsWithChangingMembers`, 910009322. Nine members went on changing leader for 30 s after the faults had ended, 60 times, and the members never settled. It was later found to be [B510](bugs/b510-every-checkpoint-a-base.md).
- `TestSeedsWithRanges`, 910010343. Several flipped bits ruined the identity file and the start of every log file on one disk. The replica refuses that folder by design, and the simulator allows no operator.

After the last fix, at `34fb7ff`, one of 10,000 more failed, and was not mended then: `TestSeedsWithRanges`, 920001262. Five replicas kept changing leader, and a write through one of them got no answer in 30 s. That was B510 too.
