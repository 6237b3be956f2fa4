# Chance failures on real processes

The stages that start real processes must not fail unless the code is wrong. This is the record of a search for those that could.

**It found two faults in the product and two in tests, and all four are fixed. Two kinds of test can still fail on a machine that is starved or paused.**

## Method

Each test ran in a process and a network namespace of its own, built as CI builds it, for 85 minutes. The 72 tests that were new since `ad269896` had several times the others' weight, and most ran about 19 times.
The 32 cores had a load of 120 to 430, and these runs had a lower priority than some of it. In 1,229 of the 2,702 runs, the test and all its processes were also frozen together, for 200 to 700 ms, every 5 to 15 s on average.
That stands for a host that pauses its virtual machine, and is far harsher: a real-time thread on one core saw one stall of over 50 ms in half an hour, of 82 ms.

The tests that are new were also read, as were all upper limits on real time that a search found, and the four expected failures.

| Tests | Runs | Failed |
|---|--:|--:|
| `cmd/steadyhand` and `harness/local`, with the race detector, singly | 2,167 | 4 |
| Those of memory, singly | 33 | 0 |
| conformance, singly | 268 | 1 |
| operator, singly | 103 | 0 |
| lab, singly | 131 | 1, as I changed the source under its build |
| etcdsuite; robustness; packaging; `client` with the race detector, each whole | 4; 3; 5; 4 | 0 |
| `client`'s 101 tests in virtual time, together | 82 before B2121's fix; 97 after | 1; 0 |
| Each of the 14 fuzz targets, for a minute with four workers | 1 | 0 |

No fuzz target is new since `ad269896`. On this machine that minute bought about as much as one run of CI does, and `FuzzCost` and `FuzzPeerMessages` tried only about 500 inputs each.

## What was fixed

| What failed | Cause | Fix |
|---|---|---|
| Three overload tests of `client`, in 0.7% of runs together | The product. One refusal led to the next. | [B2121](bugs/b2121-one-refusal-led-to-the-next.md) |
| `archive list`, once in 46 runs | The product. A listing is not atomic. | [B2120](bugs/b2120-a-listing-of-the-archive-was-overtaken.md) |
| `differential.TestRandomSequences`, in two of the twelve clusters of its first run | The test. For 10 s after any verdict, a watch from before a compaction [is served if it can be](../docs/history.md#watches-that-move). Any busy machine can draw a verdict. | [It checks such a watch's events.](test-changes.md#chance-failures-on-real-processes) |
| `TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt`, found by reading | The test. It gave twelve logins 600 ms of the clock. | It counts processor time. They cost 0.16 s with the race detector, and the limit is then 2.8 s. Without it, 0.02 s and 0.14 s. |

The differential test's new check was run against a build that takes every watch for one that moved, with its condition on the logs taken out. In 25 sequences, 22 watches were spared, and each had exactly etcd's events. The test itself then passed four runs.
The test of logins passed four runs, one with the race detector. That run takes four minutes of processor time.

## What is left

**`TestRollingForwardBackAndForwardAndFinalizingFailsNoCommand` needs about three cores.** It failed four runs in which it did not get them, two of them with pauses. Each time, a client had 64 commands unanswered, which takes a stall of about 1.6 s, and the next counted as failed. No answer was wrong.
It passed seven runs, and in the six that were measured p99.9 was at most 280 ms. It has also passed in all five whole runs of its stage, two of them at a load of 300. It is a fault test, so its limits stay.
In one starved run only Steadyhand's own clients failed, and calls waited up to 3 s in their windows while the replicas answered most within half a second. That may be [the backlog's pace](backlog-pace.md), and was not traced.

**The tests in `explain_linux_test.go` require that one stage of a call be its longest.** If the whole machine stops for 400 ms within their 800 ms, the longest is rightly the pause. That failed one run, with pauses.
[A patch](data/explain-own-stalls.patch) excuses a pause that the test's own process shared. With a pause every 3 s, three runs of about 45 still failed in other ways, so it was not kept.

`TestTopNamesAScannerAHammererAndAFrozenWorker` allows 10 s of the clock, and needed 5.8 to 6.0 s in four runs at a load of 200. The four expected failures showed in every run.
