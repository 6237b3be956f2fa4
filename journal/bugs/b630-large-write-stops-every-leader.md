# B630: a write that stopped every replica for 150 ms replaced every leader

**How it showed.** In `steadyhand.TestRaisedLimitsOnRequestsHoldEverywhere`, with the race detector on a busy machine, a put of 10 MB timed out amid 17 new terms in 14 s.

**Cause.** Handling that write kept each replica silent for 150 to 600 ms. A silence of 150 ms ended a term however long the others paused, and the next leader had to send the write again.

**Fix.** After one change, a leader that is sending a large write may be overdue by two and a half times its peers' pauses, up to 1 s. Nothing changes where those are under 60 ms.

| That test, six runs side by side, with twice as many threads ready as cores | Failed |
|---|---|
| `861b0a1` | 2 of 3 |
| `39faef61`, at the same time | 3 of 3 |
| With the fix, two minutes later | 0 of 6 |

**Wrong guess.** We first put it down to the machine's load alone, since old and new passed alike when that was lower.

**Cost.** In those conditions a second leader that really has died is replaced up to 0.85 s later.

**Test.** That one, and `failover.TestALargeWriteThatStopsEveryReplicaCostsOneLeader`. Nobody else has tried to break the fix.
