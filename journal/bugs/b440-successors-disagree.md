# B440: `TimeToLive` overstated at a leader that had committed no tick

**Found by** staging the two doubts that [B425](b425-successor-counts-more.md) left. Both were real.

**How it showed.** Commits are slow, so that a stall counts, and the leader dies in one. Its successor got the last tick late, or has restarted and knows of no slow commit.
It answers, and is deposed before its first tick commits. The next leader counts the whole stall. In the simulator the answer was 27 s, and the lease lasted 25.2 to 25.7 s.

**Cause.** The answer guessed what another replica would count, from this one's own origin and pace. B218, B381 and B425 each mended one way in which the two can differ.

**Fix.** The guess is gone. `lease.Ceiling` uses only what holds for every leader: none counts from before the last tick in its log was proposed, or over 10 s at once.
A leader knows that moment only for its own ticks, so `TimeToLive` waits until one is committed. Other reads do not. The bound goes with each read, where the store kept the highest so far.

**Not chosen.** Assuming the longest tick at a new leader would answer 0 for every short lease after each election. Holding all reads for the first tick would add a commit to every failover.
Logging the question would leave it unanswered while disks hang.

**Cost.** During an outage the answer falls by up to 10 s, and rises again with the next tick.

**Tests.** `sim.TestTimeToLiveHoldsWhicheverSuccessorTicksFirst` had 14 wrong answers without the fix. `sim.TestTimeToLiveIsExactAgainAfterAnOutage` guards the other side.
