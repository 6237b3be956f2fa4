# B155: a follower over 100 ms away never caught up under a few MB/s of writes

**Found by** an independent test of the core, with one machine behind a long link.

**How it showed.** At a round trip of 150 ms and 4 MB/s of writes, a restarted follower answered no linearizable read for the 60 s watched. Its link carried 15 MB/s.

**Cause.** The wait for a piece was four times the last one's, and at least 100 ms. The pieces of a window come back to back, so the first of the next window, which needs a round trip,
was always late. The fetch was given up, and the window began again from one piece.

**Fix.** A piece is awaited for at least eight round trips to the donor. Five more things took no account of distance:

- A window could not grow beyond a round trip of 440 ms. Its aim now follows the round trip.
- A donor was tried for 250 ms, and left before its window had grown. A trial now lasts at least 16 round trips.
- The window began again at every fetch while no suitable donor was to be had. It now does so only if a fetch is given up or the donor changes.
- The largest window shrank with the budget, to 0.8 MiB. It is now at least 4 MiB.
- The leader knew the distance of voters only, and so took a far learner for a laggard. It now knows every peer's.

The test's follower answered again after 8 s at 150 ms and 4 MB/s, 21 s at 500 ms and 2 MB/s, and 40 s at 1 s and 1 MB/s.

**Still open.** The next window, of 4 to 8 MiB, is asked for only when the last has come, so a catch-up cannot outrun more than that in a round trip. Linux's default
buffers hold less, so there a window takes two: at 500 ms a copy ran at 4.3 MB/s. Under 3 MB/s of writes the follower returned after 101 s. Under 4 MB/s it did not within a minute, and neither did etcd's.

**Tried, and not kept.** A far donor was asked for up to two windows at once, in the room that a catch-up has for one on its way and one waiting for the disk. The open test then passed, but the real case did not improve.
These are the seconds until a follower 500 ms away answered, after 10 s down, with a budget of 2 GiB on a crowded machine:

| Send buffers | Writes offered | One window | Two |
|---|---|---|---|
| Linux's default, 4 MiB | 4 MB/s | 64, over 100 | 54, 59, 73 |
| 32 MiB | 4 MB/s | 44 | 47 |
| 32 MiB | 8 MB/s | over 100 | 51 |

With the default buffers a copy ran at about 5 MB/s with one window, and 5.3 to 5.8 with two. So it is mostly the one TCP connection that holds it back, which the simulator does not model here,
and asking for the next window ahead of time would gain no more. A fix needs larger buffers or several connections as well. A budget of 5 GiB, with its longer tail and window of 8 MiB, brought the follower back in 31 s under 4 MB/s.

**Cost.** A far donor that goes on reporting but sends nothing is left later. Under a budget of 2.5 GiB, a catch-up may borrow up to 6.4 MiB of the garbage's room.

**Test.** `sim.TestAFarFollowerCatchesUpUnderLoad`, at 150 ms, 500 ms and 1 s, for entries, for state, and with several donors.
`sim.TestAFarFollowerCatchesUpThoughAWindowIsWrittenInARoundTrip` is expected to fail.

**Since closed,** by [streaming against credit](../link-estimate.md). The test that was expected to fail passes.
