# B942: one slow way to the leader held up a fifth of all calls

**Found by** an independent test of slow faults.

**How it showed.** Only the way from one follower to the leader was harmed. With 200 ms of delay, the p99 of etcd's clients stayed at 230 ms. At 1 Mbit/s a sixth of their calls failed, and some runs lost leases.

**Cause.** Only the leader saw the delay, so there was no verdict, and detours acted on silence alone.

**Fix.** [Slow links](../slow-links.md) are bypassed. On real replicas p99 was then 15 and 10 ms, against 8 and 11 before the fault, and no call failed.

**An independent attempt to break it** found that all of a leader's ways to a quorum could cross one intermediary. With that pausing for 250 ms at a time, beside a link 5 ms late, p99 was about 240 ms, where it had been 20 without detours.
An intermediary is now left for 5 s once its own round trip has been worse than the slow link's (`scenario.TestAnIntermediaryThatPausesIsLeftForTheSlowLink`).

**Cost.** A third replica carries that follower's messages.

**Test.** `scenario.TestANarrowLinkIsUsedAgainOnlyOnceItIsMended` and `TestAFaultOnSomeLinksIsLeftBehind` fail without the fix. `TestDetoursThatAreJustAsNarrowDoNoHarm` stages what its first version broke.
