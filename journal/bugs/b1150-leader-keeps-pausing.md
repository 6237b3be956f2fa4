# B1150: on noisy machines, a leader that kept pausing stayed

**Found by** a search in the simulator for the cause of [B945](b945-across-zones.md).

**How it showed.** Round trips took 2 ms, and hosts paused for 4 ms on average, which gave a healthy p99 of 15 ms. The leader then froze for 50 or 60 ms, every 1.6 or 2.5 s.
In three runs of eight, p99 stayed at about 45 ms for 7 s or more.

**Cause.** One such pause is within what the noise allows, and they came too seldom to fill the gauge soon. If one did draw a verdict, that had to stand for about 2 s, and had lapsed before the next.

**Fix.** A pause of over 25 ms, and twice the noise, draws an accusation if it follows another within 3 s. A verdict that follows the last accusation that soon need not stand for any time.
On quiet machines one such pause was enough already.

**Cost.** Twenty simulated minutes without a fault, on four kinds of noisy machine, had 21 verdicts where they had 19, and no change of leader either way. It was not measured on real replicas.

**Test.** `scenario.TestALeaderThatKeepsPausingInNoisyZonesIsLeftBehind`. Two of its four runs fail without the fix.
