# B425: a lease could end before `TimeToLive` said, if the next leader counted more time

**Found by** following up a doubt in [B381](b381-stall-then-new-leader.md). Random stalls and pauses of real replicas did not show it, so it was staged from the code.

**How it showed.** Syncs are slow, so that a stall counts. The leader and one of two followers are paused for 3 s. The leader wakes, answers `TimeToLive`, and dies before its next tick.
If the follower that ran throughout is elected, the lease ends early. It still lasts the TTL that it was granted.

**Cause.** The answer allowed for what *this* leader's next tick would count. That leaves out its own pause, and any outage that it saw. Its successor may have seen neither.

**Fix.** The answer allows for what a replica that saw neither could count, whether or not the tick on its way survives. Ticks and expiry are unchanged.

| Three real replicas, four runs each | It said | The lease lasted |
|---|---|---|
| Before | 22 s | 20.3, 20.4, 23.1, 23.2 s |
| After | 19 s | 20.4, 20.5, 23.3, 23.3 s |

Always allowing for the longest tick was only considered. After any outage, answers would be up to 10 s too low.

**Cost.** After a pause or an outage amid slow commits, answers can be too low by up to eight commits, at most 10 s, until the clock has caught up.

**Left as it was.** Two successors may still have different origins for one tick, or know of different slow commits. No run has shown a wrong answer from either, and neither was staged. Both later were: see [B440](b440-successors-disagree.md).

**Test.** `sim.TestTimeToLiveAllowsForTimeThatOnlyASuccessorCounts`. Without the fix it is told 28 s, and the lease lasts 26.3 s.
