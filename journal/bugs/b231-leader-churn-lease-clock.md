# B231: changes of leader slowed the lease clock, or stopped it

**Found by** an independent test of the core.

**How it showed.** With `MoveLeader` called in a loop, an abandoned lease of 10 s still held its key after 45 s, while all puts and reads succeeded. With syncs of 100 ms and one change a second,
it lasted 17.2 s, or 18.8 s if the leaders were paused instead.

**Cause.** A leader ticks only once it has applied an entry of its own term, and not while it hands over. So one that was asked to move at once never ticked.
And a new leader counted from when it applied its predecessor's last tick, which for one in flight is after the election and the first commit.

**Fix.** A client's `MoveLeader` waits until the leader's first tick is 100 ms old. A new leader counts from when the last tick entered its log. That is no earlier than the tick was measured, so no time is counted twice,
and a tick still counts for at most 500 ms. The three leases above now last about 11.1 s, 10.7 s and 11.8 s.

**Cost.** The leader can be moved about ten times a second at most. Each change still loses the tick's way to the heir, up to a millisecond of rounding, and whatever it takes beyond 500 ms ([B154](b154-slow-lease-clock.md)).

**Test.** `sim.TestChangesOfLeaderDoNotSlowTheLeaseClock` and `steadyhand.TestANewLeaderIsNotMovedAtOnce`. Each fails without its half of the fix.
