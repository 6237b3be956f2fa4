# Quick CI

**Problem.** At `dd9a6d4a`, `.ci/run` took 2,404 s on 32 cores. The stages that use real time ran one after another, and mostly slept.
There was no smaller set to run before a commit, and nothing stopped the counts of constants and methods from growing.

**Chosen.** `scripts/test` now starts `scripts/runtests`, a small Go program with the same stages in three lanes.

| Lane | Stages | How they run |
|---|---|---|
| Real time | unit, cluster, race, conformance, etcdsuite, robustness, packaging, operator, memory | After everything is compiled, up to three at once. Each test process has a network namespace. operator and memory have the lane to themselves. |
| Compute | sim, planted, model, vuln, ceilings, lint | From the start, three at once, at `SCHED_IDLE`, and never on the first quarter of the cores. |
| Exclusive | fuzz, lab | At the end, alone. |

With fewer than 16 cores the stages take turns, as before. Without root, the real-time ones do.

## What each change gains

**These figures are from a machine whose load average was 30 to 200, with runs held to 4 to 10 cores.** They show proportions. Each run ends with a table of its own times.

| Change | Measured | Gain on 32 cores |
|---|---|---|
| `cmd/steadyhand` in four shards | 59 of its 220 tests, with the race detector, add up to 234 s. The longest shard took 70 s. | About 600 s, estimated from that sample. |
| `client` beside those shards | 102 s with the race detector. | That time. |
| Real-time stages side by side | conformance, etcdsuite, robustness and operator add up to 1,178 s, and ended after 522 s. | Not measured. It is less than that ratio, since operator now runs alone. |
| Programs built once | The three with the race detector took 104 s on 8 cores. | Little time. It saves each shard from building them, and keeps compilers away from running clusters. |
| The simulator's tests in four shards | Its first 188 tests, which take turns, add up to over 200 s. A seed costs 0.36 s of CPU, and a run has about 20,000. | The cores are no longer idle behind one test. |
| Compute on 24 cores, not 16 | The model alone is 569 s of CPU. | Up to a third of that lane's time, by arithmetic. |
| fuzz alone | 14 targets of 3 s. | It **costs** about 50 s. At the idle priority, 3 s would buy almost no inputs. |

`scripts/test quick` took 193 s on 8 of those busy cores, one stage at a time, with the dependencies already compiled. Its first run found two mistakes that had just been committed.

## A whole run

At 2d558701, on 32 cores with warm caches and some light work beside it, `.ci/run` took **1,128 s**. One test of the stage cluster [was wrong](test-changes.md#the-deposed-leaders-backup), and failed.
A run from cold caches has not been timed, so this is not a like comparison with the 2,404 s above.

| Stage | Seconds | Seconds of CPU |
|---|--:|--:|
| sim | 953 | 13,592 |
| cluster | 524 | 2,866 |
| model | 304 | 376 |
| planted | 301 | 1,408 |
| race | 209 | 1,069 |
| fuzz and lab, in turn at the end | 176 | 1,464 |

The real-time lane ended at 849 s, so the simulator is now the longest path. Each other stage took under 150 s.

## No test was dropped

The old script and the new program each ran with a stand-in for `go`, which turned every `go test` and every shard into `-list` with the same pattern.
Both printed the same 3,033 lines of package, race detector, fresh seeds and test, and no line twice. The other stages call the same scripts as before.
The simulator's number of seeds follows `GOMAXPROCS`, which stays that of the whole machine. The four shards share the `-parallel` that the one process had.

## Options not taken

These were judged by reading, and not built.

- **One process for each test.** It balances perfectly, but the 71 tests that call `t.Parallel` would either wait their turn or all start together.
- **Shards balanced by recorded times.** The record goes stale. Dealing the tests out like cards needs none. In the sample it gave shards of 26 to 70 s, and that evens out with more tests.
- **A set of cores for each shard.** Replicas size themselves by `GOMAXPROCS`, so that would change what is tested.
- **Data folders in memory.** Syncs would cost nothing, which changes the tests too.
- **User namespaces, for those without root.** The tests would believe that they are root.

## What failed

operator first ran beside other stages. At a load average of 200, `TestSlowingTheLeaderInABrowser` saw the verdict "behind" where it requires "slow network". So that stage now has the lane to itself.

## Tests that are flaky by construction

Only the first was seen to fail. None was changed.

| Test | Why |
|---|---|
| `operator.TestSlowingTheLeaderInABrowser` | It requires one verdict, and a starved replica earns another. |
| `TestTopNamesAScannerAHammererAndAFrozenWorker` | It allows 10 s of real time, under the race detector, for a lease to expire and for several runs of the program. The whole test took 8.5 s. |
| `TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt` | It compares two real durations while other clusters start and stop, so one stall in the second fails it. |
| `TestAnUnreadOversizedResponseFailsNoReadWithAShortTimeout` | It is an expected failure that depends on a read taking over 5 s. |
| `epoll.TestOnlyACrowdWithoutABacklogIsLeftToGather` | It has upper limits on real time. |
| The differential tests | A request that times out on a starved machine counts as a difference. |
| The fresh seeds | They differ in each run on purpose, so a commit can fail for an older bug. |
| `etcdapi.TestShed` | It does not flake, but it waits with no deadline, so a fault there costs the 40 minutes of the timeout. |

## The ceilings

`scripts/ceilings.json` has both. The methods are counted by `go/types`, as the method set of a pointer to each type, so embedding hides nothing.
That showed that `Store` was not the second largest type: `store.writer` embeds it, and had 279 methods when `Replica` had 394.
