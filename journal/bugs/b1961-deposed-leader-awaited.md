# B1961: followers waited a second for a leader that had said it was deposed

**Found** while tuning [the gate](../gate.md): a small change of timing made 2 of 8 seeds of `TestABacklogThatDrainsFailsNothing/stall` fail 550 commands. `dd9a6d4a` has the same rule.

**How it showed.** As a frozen majority thawed, a follower won its pre-vote just before the others heard their leader again. They ignored its request for votes, and its term deposed the leader.
They then waited for the whole timeout of 1 s. The quick replacement did not act, since the former leader was neither silent nor slow.

**Fix.** A follower forgets a leader whose own report has a later term. That is as safe as the timeout, which may fire at any time.

**Measured** in the simulator, where a successor dies just after only the leader has heard it stand: five seeds had no leader for 1,038 to 1,064 ms, and now for 38 to 64 ms.
We could not stage the thaw itself: 400 tries with pauses that ended within 5 ms of each other never hit the window.

**Test.** `sim.TestALeaderThatHasSteppedDownIsForgottenAtOnce` fails without the fix.
