# B148: removing the leader of two, 800 ms apart, times out (open)

**Found by** an independent test of the fix for [B114](b114-far-leader-of-two.md), which does not cover it.

**How it showed.** With a round trip of 800 ms, `etcdctl member remove` failed at the first try, 7 times of 7. Given 20 s it still timed out, but the removal then took effect.
Before the fix for [B47](b47-removals.md) it succeeded 6 times of 6, in under 5 s, so this is a regression. At 400 ms `member replace` works. At 1.4 s four tries in a row failed, each with
an election, but the earlier version was unreliable there too.

**Cause.** By reading, and not proved: the drain, the hand-over, the election and the resent request together outlast `etcdctl`'s 5 s, and the 7 s for which a call is kept.

**Fix.** None yet, and none was tried. After a timeout, look at `member list` before trying again.

**Cost.** None.

**Test.** `sim.TestTheDistantLeaderOfTwoIsRemovedWithinEtcdctlsTimeout` is expected to fail. It shows that the removal takes over 5 s, and that at 300 ms it does not. It does not test the limit of 7 s.
