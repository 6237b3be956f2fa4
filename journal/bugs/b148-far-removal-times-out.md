# B148: removing the leader of two, 800 ms apart, timed out

**Found by** an independent test of the fix for [B114](b114-far-leader-of-two.md), which did not cover it.

**How it showed.** With a round trip of 800 ms, `etcdctl member remove` failed at the first try, 7 times of 7. Before the fix for [B47](b47-removals.md) it took 3.8 to 4.8 s.
At 1.4 s four tries in a row failed, each with an election.

**Cause.** Each step waited for the last, and most for the door to send the request again: the leader's roll call, the hand-over, the heir's first commit, its own roll call, the drain and the commit.
And with a round trip of a second or more, Raft deposed the heir before any answer could reach it.

**Fix.** Where there are two voters, a removal needs no roll call, since both must commit it. The leader begins to drain when its heir asks for its vote. A new leader keeps the latest request that comes before
its first commit, and decides it then. The leader of two waits for its first answers as one that was elected unanimously does.

`etcdctl` now takes 4.1 to 4.3 s at 800 ms, through either member (four runs), and at 1.4 s it succeeded at the first try with a longer timeout (three runs).
It needs five round trips, so its default of 5 s is too short from about 950 ms. At 1.4 s, which is over `leaderTimeout`, the simulated hand-over still needed further elections on four seeds of six.

**Cost.** If the hand-over fails after that ([B214](b214-heir-hung.md)), the leader has turned its clients away for nothing, until half a second after it gave up.

**Test.** `sim.TestTheDistantLeaderOfTwoIsRemovedWithinEtcdctlsTimeout` and `TestTheLeaderOfTwoIsRemovedInFiveRoundTripsThroughEitherDoor`, which fail without the fix.
