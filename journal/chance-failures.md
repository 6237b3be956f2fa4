# Chance failures in the stages unit and race

**The problem.** Continuous integration runs once, on a full machine whose host may pause it. A change was refused for [B2100](bugs/b2100-rest-ended-early.md), which shows in about one run of a hundred. A few green runs say little about such a test.

## Method

**Repeating.** Each package's test binary was built with and without the race detector, and run again and again for 87 minutes, each time in a network namespace of its own.

- `GOMAXPROCS` was 1, 4 or 32.
- In over a third of the runs, the test's process and its children were stopped for 50 to 300 ms at random moments. Those came every few seconds, or up to 20 times a second in runs of only a package's quick tests.
- The machine had 32 cores and a median load of 245, so it was far busier than in continuous integration.
- Processor time went mostly to packages that use real clocks and sockets, and to the tests that had changed since `ad269896`.

**Reading.** Most of those new tests, and the older ones of `relay` and `etcdapi` that use real time, were read for upper bounds on time, for sleeps in place of events, and for ports. The new tests of `routing` and most of those of `core` were only run.

## Runs

There were 84,350, which took 6.8 hours of processor time, and 22,762 had the detector. Most were of packages that take milliseconds. The slow ones matter more:

| Package | Whole | Parts |
|---|--:|---|
| `relay` | 16 | Each test with real processes ran 91 to 115 times more, but for the one of bcrypt. The quick ones ran 295 times. |
| `etcdapi` | 203 | Its expected failures ran 272 times more, and its new tests 517. |
| `steadyhandtest` | 185 | |
| `node`, `h2`, `gateway`, `native`, `poll` | over 110 each | |
| `peer`, `audit` | 394, 187 | |
| `archive`, `feeds`, `wal`, `datadir` | 40, 16, 13, 6 | |
| `store`, `watch` | 1, 2 | Their tests with fresh random cases ran 45 and 111 times. |
| `routing`, `replica`, `health` and the other slow ones of `core` | 3 to 11 each | They have no real clock. |

The binaries were rebuilt four times, the last two only in part, so most runs were of earlier commits than the last.

## Findings

[test-changes](test-changes.md) has each change to a test.

| Test | Failed | Cause | Cure |
|---|--:|---|---|
| `epoll.TestARestingSetIsWokenByItsTimerAndThenBySockets` | 18 of 1,724 | B2100, in the product | None of 4,333 failed with its fix. |
| `relay.TestNeitherARelayNorAClientChoosesWhileItsEndpointsDisagree` | 2 of about 110 | It needed a replica to answer within the poll's documented wait. That is 25 ms once a replica is judged slow, as happens on a busy machine. | Two tests in virtual time replace it. |
| `relay.TestStreamsAndWaitersOutliveTheirVoters` | 1 of about 110 | It waited to see two streams, which the relay merges after about 1.5 s. | It waits for a count that lasts. |
| `relay.TestCopiesCountAgainstTheLinkThatHasThem` | 1 of about 200 | The test stands in for the loop, which reads the real clock at each call. It failed amid pauses. | All 31 such tests run in virtual time, and reach the same statements. |
| `peer.TestFlushingNeverBlocksAndKeepsTheOrder` | 2 of about 160 | A frame that takes 2 ms to arrive brings a notice, which the test took for a repeated message. | It passes over notices. None of 524 then failed. |
| `survey.TestAFrozenReplicaIsNotWaitedFor` | 2 of about 1,150 | [B2105](bugs/b2105-timeout-in-a-sockets-words.md), in the product | None of 749 failed with its fix. |
| `heap.TestTheHeapGrowsByMoreWhenMarkingCostsMore` | whenever `GOMAXPROCS` was well above the cores | It counted the cores by that variable. | It uses the runtime's default. |

Reading found two more, which were never seen to fail. The test of `epoll` needed its second write within 30 ms, and the tests of `relay` left a relay's port free for a moment.

No expected failure ever failed to show, and the detector reported no race.

## What is left

**`relay.TestEveryAnswerIsRightThroughFaults` needs processor time.** It is a fault test, and is unchanged. It requires 500 writes and 500 events from 7 s of load. With the detector and `GOMAXPROCS=1` it fell short in 4 runs of 6. None had a violation. It passed all 101 other runs. With the detector and a usual `GOMAXPROCS`, at a load of 270, 12 loads made 1,830 to 1,965 writes. Continuous integration does not set that variable in these stages.

**The chance that remains** is guessed at 1 to 2% for the two stages together. Two of the causes showed only once each, and their rates suggest that about as much is still unseen: 1.4% of runs at this load, or 3% for the two stages. Continuous integration is far less busy. The runs alone prove less. About 110 of each of the relay's tests bound its share only to 5%.

## Wrong guesses

- The repeated message in `peer` looked like a race between two writers of one connection. It was a notice.
- "The voters hold 0 watches" looked like watches that a relay had lost. That was only the last sample, taken once the test's context had ended. The count had been 1 throughout.
- The new tests were thought the likeliest to fail, but only one of the seven was new. Most new tests already run in virtual time.
- Pauses were thought to be what finds these. Three of the six chance failures came without any, from the load alone.
