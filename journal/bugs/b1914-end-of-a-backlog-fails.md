# B1914: the end of a backlog fails after a surge on full links

**Open.** After a surge of 5 s, about 3,000 commands of 500,000 fail across zones, and 5,900 in a rack. Almost none did while a backlog went in order.

**Cause.** A client sends fresh calls first, so that p99 is normal within 2 s. [Both orders were built](../backlogs.md#two-seconds-or-no-failure), and neither meets both targets.

[A new pace](../backlog-pace.md#what-stays-open) did not mend it: no variant that failed none also met the 2 s.

[Nor did a third](../backlog-pace.md#a-pace-that-follows-the-present). One of its variants failed none here, but left p99 high for over 4 s after a larger surge.

**Tests.** `scenario.TestFullLinksDrawNoVerdictAndChangeNoLeader` had been shortened to end before the backlog's deadlines. It has its first form again, and expects both cases to miss it. A bound of one failure in 70 keeps them from getting worse.
`client.TestCongestionKeepsTheExcessAtTheClient` judges the drain again too. The log should be busy for 99% of the time, and is for 90%, which is also expected to fail.

## B1915

**Fixed.** With 50 busy clients and full disks, p99 was normal 2.1 s after a surge, and not within 2 s. The backlog's pace rose until an answer was late, and a rationed disk gives no warning before all are.
A backlog now [asks only for the rate that it needs](../backlog-pace.md). `scenario.TestASurgeEndsWithItsCause` has the case, with its first load and limits.

## B1916

**Fixed.** The same surge on scarce processors left p99 high for 3.7 s. Scrubbing was not the cause. While answers were late, calls near their deadlines went ahead of the pace, and so kept the answers late.

The overload of processors that lasts 60 s also had only 89% of the capacity in its first 5 s. Each client kept a probe out on every connection that was not being read, and those cost the replicas as much as calls.

`scenario.TestASurgeEndsWithItsCause` and `scenario.TestALastingOverloadEndsWithItsCause` have both cases again, with every check. `routing.TestABacklogNearItsDeadlinesDoesNotKeepFreshCallsLate` and `routing.TestConnectionsThatAreNotReadTakeTurnsAtProbes` have the rules.

## Against 0.6.0

These are the commands that failed with seeds 1 to 3, in the simulator. The short form lasts 9 s with 500 keys, and ends before the backlog's deadlines.

| | 0.6.0 | With the fixes since |
|---|---|---|
| Short, across zones | 300, 0, 0 | 290, 0, 0 |
| Short, in a rack | 110, 110, 400 | 620, 200, 30 |
| Long, across zones | 1,780, 2,070, 1,170 | 3,000, 2,390, 1,790 |
| Long, in a rack | 6,890, 4,190, 4,650 | 5,890, 4,500, 5,620 |

Across zones the long form has become worse with each seed, by 15 to 70%, and that was not traced. In a rack the seeds differ more than the programs do.
The short form keeps its limit of one in a thousand, in `scenario.TestFewCallsFailWhileLinksAreFull`. Its first seed in a rack misses that, and is expected to fail.
