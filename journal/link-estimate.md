# Catching up against credit, by one estimate of the path

**A donor streams for as long as it has credit. The credit follows the path's least round trip and greatest rate, and a wait ends only when no bytes come.**

## The problem

A fetch asked for one window, and for the next when all of it had been imported. A piece had a deadline, guessed from earlier pieces.
So a long path stood idle for half of the time ([B155](bugs/b155-far-catch-up.md)), and a narrow one had its pieces given up and fetched again ([B294](bugs/b294-narrow-fetch-twice.md)).
An earlier fix passed in the simulator and failed on real links, so the simulator first got TCP's send buffer, slow start and shared queue (`Cluster.UseTCP`).
With those it showed both bugs at their real sizes.

## What was tried

Three real replicas in namespaces, on a machine with twice as much work as cores. Each figure is one run: the seconds until a follower answered a linearizable read.
*Far* is 500 ms away, and was down for 10 s under 4 MB/s of writes. The narrow links queue for 400 ms, writes take half of them, and the follower was frozen for 3 s.

| Step, each on top of the last | Far | 5 Mbit/s, puts of 120 KB | 2 Mbit/s, puts of 10 KB |
|---|--:|--:|--:|
| Before | over 100 | over 60 | over 60 |
| Credit; a wait for bytes; pieces kept while the leader is unheard | 32 | over 60 | over 60 |
| Smaller pieces on a narrow link | | 39 | over 40 |
| A laggard's next entry does not count against it | | over 40 | over 40 |
| A laggard must lack four batches, and stays one until it lacks one | | 0.5; frozen for 6 s, 6.0 | 4.3; frozen for 6 s, over 40 |
| Probes of a slow peer keep the idle pace | | 0.4; 4.4 | 0.3; over 40 |
| So do a slow follower's own | | | frozen for 6 s: 0.4, 0.4, 0.4, over 40 |

Figures under a second mean that the frozen process's socket had held everything.

So B294 was three faults, and the fetch was only the first:

- **The leader changed its mind several times a second** about whether the follower should fetch. The threshold in time had hysteresis, and the one in bytes had none. Each change sent an entry or two twice, which brought on the next.
- **Probes took most of the link.** Two peers' reports and echoes, 200 a second each, come to about 1.3 Mbit/s with their headers (worked out from their sizes).

## Wrong guesses

- **That bytes in flight need no room at the receiver.** Credit was given for them on top of the room, and pieces that did not fit were dropped. But a window can arrive all at once, and the far copy then never ended. All credit is now backed by room.
- **That a piece may be kept as it is until the leader is heard again.** A donor's history is checked against the leader's on arrival, which cannot be done without one. An empty replica could so have logged another history's entries. It was found by reading, and each kept piece is now checked when it is appended.
- **That a window may grow from two pieces.** A second away that takes four seconds, in which the entries left the donor's memory. The first window is now what the donor's pace sends in a round trip.
- **That the least recent round trip would show when to slow the probes.** It lags by a second and by the queue itself, which reached 3.4 s. The age of the oldest unanswered probe does not.

With the follower killed for 6 s, so that its socket held nothing, the finished design took 18 s at 5 Mbit/s, and 20 and 31 s at 2. The far follower took 49 s in a second run.

## Taking what is spare

A catch-up had at most 100 MiB a second beyond what it earns by the writes, and half of that beside its donor's checkpoint. 15 GB in three minutes needs 83. So one that has delayed nobody for 3 s now speeds up by 2% of that in each
100 ms, to four times as much, and falls back by ten steps at each delay. Going straight to the top was only reasoned about: on a link that cannot carry it, it would fill the queue in every other review.
Only `background.TestALongCatchUpTakesOnlyWhatIsSpare` shows this. The machine had nothing to spare, and no copy of 15 GB was timed.

## What is left

One connection carries at most its send buffer in a round trip, 7 to 8.5 MB/s at 500 ms with Linux's defaults. The leader's appends have the same limit, so a follower that cannot catch up could not have followed either.
Several connections for a catch-up were not built.

**Tests.** `sim.TestAFarFollowerCatchesUpOverTCP` and `sim.TestAFollowerCatchesUpThroughOneNarrowQueue` fail without this.
`sim.TestAPauseDoesNotLengthenTheWaitForAPiece` paused its follower at the fourth window. There are no windows now, so it does so at the eighth piece, which began that window.
