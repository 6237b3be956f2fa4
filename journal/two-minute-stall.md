# The late second that came every two minutes

**Problem.** About one run in two had a single second with a p99 of 30 to 70 ms, among seconds of 5. It made `stalled` 200 in `writes`, and pushed settled figures to over twice the healthy one.
The baseline had such seconds too. We had [reported them as unexplained](baseline.md#every-workload-three-times-on-the-final-code).

**Wrong guesses.** The end of a checkpoint; a collection; the host taking cores. The last is easy to test, and failed: in many of those seconds the kernel counted no more stolen time than usual.

**What found it** was sorting the late seconds by the time of day, and not by the time since the load began. We took every run on disks in memory of the three builds in that table (but for `slow-majority` and etcd's client) and one more of 120,000 a second,
and every second with a p99 over 25 ms, leaving out those in which a fault began or ended, and the next.

- **32 of the 37 fell 14 to 19 s after an even minute**, later by a second every half hour or so. Chance would put two there. All those of the final code are among them. The other five are the baseline's.
- We then ran a real-time thread on each of the 32 cores, which slept 5 ms at a time and reported waking over 8 ms late. Our processes cannot keep such a thread waiting, except through work that the kernel does for them, and that would not keep time by the clock across runs.
  In twenty minutes it reported a burst at all ten of those moments, of 4 to 49 late wakings, the longest 11 to 30 ms. Between them it had fourteen in all.

So the machine itself falters, on many cores at once. We do not know what does it, and it is not ours to turn off. **Nothing was changed**: when every replica and every client stops together, there is nobody to route around.
It says nothing about the late seconds seen on other machines.

**For the next person.** Before profiling a rare late second, put it on the wall clock beside those of other runs, and run a sleeping thread beside the load. It takes minutes, and stolen time does not show everything that a host does.
The lab has a beat of its own, every twenty seconds from the start of the load, which is [its generator's collection](baseline.md#fifteen-minutes).
