# B284: after `accept-risk`, a copy of the state began again and again while there was no leader

**Found by** an independent test of the fix for [B252](b252-endless-copy-after-risk.md).

**How it showed.** Of five members, three accepted the risk, one of them empty. The other two returned, and the leader died during the empty one's copy.
That began again about 170 times a second, with a log line each time, until there was a leader. Nothing was lost, and the cluster had to wait in any case.

**Cause.** B252's fix tells the wanted era by the leader's. With no leader, and nobody confirmed, the copy went round donors of both eras, and started again at each change.

**Fix.** With no leader, a copy asks only donors of the era that it already holds (`givesOutdatedState`). That lapses 2 s after the last chunk, so the copy
still changes era if those donors are gone, or give nothing.

**Cost.** With no leader, a copy that must change era waits up to 2 s first. One that began in the old era is made again once there is a leader, as before.

**Test.** `sim.TestACopyWithoutALeaderKeepsToOneEra`, which fails without the fix.
