# A short pause is no reason to refuse a removal

**A change of members that would cost the quorum now waits 2 s for the absent voters before it is refused.** Refusing at once is what
made `TestEtcdctlReplacesAMember` fail on a stalling host ([test-changes.md](test-changes.md#twelfth-reading)). The test is unchanged.

The leader counts a voter as active if it has heard from it within 300 ms. Removing one of three needs both of the others, so one
pause of that length, at that moment, gave the operator "unhealthy cluster".

That had been suspected, and set aside because the logs of the failed runs showed delays as short as 79 ms. But **the log gives the
delay at the moment of the verdict, and not the length of the pause.** With one follower stopped by SIGSTOP, and then the other removed:

| Stopped for, when the removal was asked | The leader's log | Last heard | Removal |
|--:|---|--:|---|
| 150 ms | "replies take 33 ms" | | done |
| 250 ms | "replies take 35 ms" | | done |
| 400 ms | "replies take 33 ms" | 403 ms ago | unhealthy cluster |
| 600 ms | "replies take 34 ms" | 598 ms ago | unhealthy cluster |

The original failures cannot be replayed, so that they had this cause is an inference. Four copies of the test, run over and over
on two cores for 100 s, did not fail.

Counting a voter as active for longer would also have ended the failures, but would allow a removal just after another member had
died, and that loses the quorum. Waiting keeps the rule as strict as it was. It needs no queue: the leader drops the command, and the
replica that took it sends it again. A refusal that is deserved comes 2 s later, within `etcdctl`'s default 5 s.
`sim.TestARemovalOutwaitsAPauseOfAVoterThatStays` failed before the change.
