# B954: tests that never ran, were eased, or did not test what users run

**Found by** a review of the tests between `e153f93` and `cae2f07e`. The first fixes were then checked independently, which found the third column.

| Blind spot | Fix | What the check found |
|---|---|---|
| No stage ran the four files that the race detector leaves out. | The stage `memory`. To pay for it, the stages that do not depend on time run beside the rest. | Read, not run. The fuzzers' 3 s now buy fewer inputs. |
| The older program was today's source. | The roll is from `cae2f07e`, built from the history. Its folders and backups are among the archives. | No real cluster rose from version 1 any more. Now every archive's cluster is finalized and compared again. |
| Spawned replicas had no assertions. | The tag `assertions`. | The lab, which measures time, still has none. |
| They kept no restart record. | They keep one, as users' do. | Four tests that wait for an operator no longer staged a reboot, and every emptied replica had a record to help it. Now `PowerOff` and `Wipe` take the record too. The audit and the killing of all replicas run both ways. etcd's robustness tests always had records. |
| The lab resent a hasty attempt after a real refusal. | It hangs up by cancelling. | In a run of 10 s, 169 hung up in doubt, and all were resent. Deadlines of under 4 ms are still in the audit's `doHastily`. |
| The tools' tests hid every bounce. | A bounce is excused only if a replica changed its stance. | 8 of 10 clusters change it as they start, so nearly everything was still excused. Now only an unwell stance counts, though at any time in that test. |
| A lease's sweep of stalls had become one case. | The sweep is back beside it. | As it was, and it now needs a renewal to be answered. |

**Cost.** The audit takes twice as long: 57 s for both runs, on a busy machine.

## The 14 tests that vanished

Another 33 went with `--skip-command`. Those in bold are new.

| Gone | Successor |
|---|---|
| `TestAFullStreamOutlastsAPause` | **`forward.TestAStreamOutlastsItsReplicaFallingBehind`**. Only random steps had covered it. |
| `TestAnObserverOutwaitsAPauseThatBeginsBeforeItsWatchOpens` | The same test's other case, since an observer's watch is now moved like any other. |
| `TestAPausedWatchOutlivesACompactionThatTookNothingOfIts` | `TestAMovedWatchOutlivesACompactionThatTookNothingOfIts` |
| `TestAWaitStaysThoughItsStepIsRefusedBeforeThePauseIsPublished` | `TestACallIsForwardedThoughItIsRefusedBeforeTheReasonIsPublished` had one half. **`TestTheRefusalOfAReplicaThatIsNotBehindIsPassedOn`** has the other. |
| `TestAnObserverHearsOfALeaderThatCameDuringAPause` | `TestAnObserverHearsOfALeaderThatCameWhileItsWatchLagged`, which is no longer expected to fail |
| `TestAnObserverOfNobodyOutwaitsARefusalAfterACompaction` | `TestAnObserverOfNobodyEndsAtACompactionSinceALeaderMayHaveComeAndGone`. The old test was wrong: going on could miss a value. |
| `TestAHedgeOfAReadBringsNoLargeAnswerOverANarrowLink` | `TestALargeAnswerCrossesARelaysLinkOnce` and `TestAnotherOfferIsTakenIfTheFirstFails` had only a write. **`TestALargeAnswerToAReadCrossesARelaysLinkOnce`** |
| `TestAHedgeOfAReadIsDeclinedIfItsAnswerIsLargerThanWanted` | `TestALargeAnswerIsOfferedAndThenSentOrForgone`, with the same boundaries |
| `TestASecondRestoreOfOneFileRepeatsNoRevision` | `TestNoRestoreRepeatsARevision`, which is no longer expected to fail |
| `TestAStreamOfRenewalsOutlivesItsToken` | `TestAStreamOfRenewalsOutlivesItsJWT` and `TestAStreamOfRenewalsKeepsItsTokenAlive` |
| `TestTheLeaseAndWatchesOfThisModulesClientOutliveAFixedToken` | `TestTheLeaseAndWatchesOfThisModulesClientOutliveAFixedJWT` and `TestTheLeaseOfThisModulesClientKeepsAFixedTokenAlive` |
| `TestAnExpiredTokenFinishesARangeStreamAndBeginsNoRead` | `TestAnExpiredJWTFinishesARangeStreamAndBeginsNoRead`, and for simple tokens **`TestARangeStreamKeepsItsTokenAlive`** |
| `TestAnOlderFolderUnderAnotherTokenStopsOnlyForARestoredMajority` | `TestOnlyThePeersCanRefuteAFolder` |
| `TestOnlyANarrowLinkIsSpared` | `TestALeadersLinkIsSparedUnlessItIsKnownToBeWide`. A link of unknown width is now spared, on purpose. |

## The five flaky tests

All were run again on a busy machine.

| Test | Cause | Now |
|---|---|---|
| `TestASalvageKeepsLaterWritesOrListsThem` | The test took a follower's answer to mean that the leader had applied ([B870](b870-salvage-runs-refused-write.md)). | 12 of 12 pass, with the race detector. That is too few to rule out the old rate of 3 in 120. |
| `TestRaisedLimitsOnRequestsHoldEverywhere` | Two bugs of the system: [B437](b437-slow-donor.md) and [B630](b630-large-write-stops-every-leader.md). | 12 of 12, with the race detector |
| `TestABurstBeyondTheLimitOnMessagesIsWaitedOut` | [B436](b436-burst-closes-connection.md), in the system. | 400 of 400 show B170 as expected. |
| `TestSeedsWithRanges` | It required a path that 2 seeds of 400 reached ([B771](b771-a-path-reached-by-luck.md)). | 100 fresh seeds pass, and 28 reach the rarest required path. |
| `TestNoisyVMs` | Earlier failures were a pause in a fault's last second ([B431](b431-noisy-vms.md)). | **Seed 8 of seeds 1 to 60 still fails** in `vms-faults`: "leader loss 10%: recovery never". The lossy leader is replaced in 32 ms, and the next seconds have a p99 of 21 to 45 ms. But its successor is replaced too, 35 ms before the fault ends, and that second has 198 ms. B431 traced the same seed to a pause of the new leader, for 103 ms. The scoring blames the fault for it. Neither the test nor the system was changed for it. |
