# B247: a slow disk beside a short one had puts refused and the history dropped

**Found by** an independent test of the fix for [B241](b241-short-disk-and-restart.md), which caused it.

**How it showed.** One follower was short of room but still logging, and the other's syncs took 1.2 s. Of 459 puts, 420 were refused, and the history went after 15 s. Before, all were served.

**Cause.** A voter whose syncs took over a second did not count as having room, even when nothing was stalled.

**Fix.** That part of the rule is gone.

**Cost.** A hung disk beside a short one stopped writes again, until [a narrower rule](b241-short-disk-and-restart.md) took its place.

**Test.** `sim.TestASlowDiskBesideAShortOneRefusesNoPut`, which fails without the fix.
