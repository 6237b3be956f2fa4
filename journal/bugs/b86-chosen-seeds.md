# B86: `TestNoisyVMs` passed by its seed, and some checks were eased

**Found by** a review of the tests. [The other test of this bug](b86-chain-room.md) has its own entry.

**How it showed.** It had failed on one seed in 16. This time seeds 1 to 44 of its faults all passed, but with recoveries of up to 4.9 s. A leader that lost 10% of its packets often stayed for a second,
and one with a twentieth of a core for up to 1.4 s. With only the first of the fixes below, seed 38 failed.

**Cause.** Once any other link had been full for 20 ms, a leader that merely sent its usual load counted as at a shared limit, and was kept whatever its fault.
And where machines pause for 35 ms, the 95 ms of a small quota pass for noise, so the verdict had to stand for about two seconds.

**Fix.** A shared limit now excuses only a leader whose own link has been full in the last second, and neither gross loss nor a small quota. A leader that has used up a smaller quota than its peers' goes on its verdict.

**Still open.** These machines now and then pause for 60 ms or more, singly or all at once, and that second's p99 is up to twice the pause.
That takes no fault, but counts as a miss if it falls in a fault's last second. [The attempts](#attempts-on-the-pause) are below.
So **`TestNoisyVMs` still fails on some seeds:** on 107 and 128 of the fresh seeds 101 to 130, where the code before these fixes failed on those and 113. In both the faulty leaders were replaced within 0.32 s.
`TestRandomFaultsAndBursts` passed on the fresh seeds 9001 to 9030, with every recovery within a second.

| Eased check | Now |
|---|---|
| The lab's `creep` and `creep-quota` rose in half the time, and to less | Put back. They have not been run since, so the figures on record are from the shorter ones. |
| Everyday `robustness` does not demand etcd's 100 calls a second | Not put back. It measures the wall clock over a second or so, and would fail by chance on a busy machine. `-full` demands it. |
| An audit's check of a low `TimeToLive` was 500 ms looser | That recorder was not kept. The present one allows nothing for a lease that ends before its answer said, and `store.TestALeaseLastsAsLongAsTimeToLiveSays` holds both directions. |
| The generator avoids collections | Not put back. It checks nothing, and a collection stops all its clients at once, as no fleet's would. [The lab's page](../../docs/internals/testing.md#the-lab) says what its figures leave out. |

**Cost.** None known.

**Test.** `health.TestASharedLimitExcusesNoOtherFault`, and a case in `failover.TestDistantReplicasWaitLongerExceptForGraveHarm`. Expected to fail: `scenario.TestAPauseOnNoisyVMsCostsNoMoreThanItsLength`.

## Attempts on the pause

**The overflow is a symptom. The leader's link lacks the room to clear the backlog.** Its appends take half of the card at the usual load. In a trace of seed 1, the card stayed full for 160 ms after a pause of 60.
Appends got about 95 MB/s, against 75 of new load, while segments for clients, at about three times their usual rate, took most of the rest. Only those for clients were dropped.

Each row is the leader's pause of 60 ms, on seeds 1 to 8. A miss is a p99 above the pause plus the healthy p99.

| Change | p99 of that second | Misses |
|---|---|---|
| None | 112 to 138 ms | 7 |
| Cards with endless queues, so that nothing is dropped | 111 to 159 ms | 7 |
| Pacing: at most 400 KB unacknowledged for each follower | 103 to 121 ms | 6 |
| Heartbeats and read indexes overtake the appends, on the control lane | 103 to 146 ms | 6 |
| Both of those | 97 to 141 ms | 5 |
| Cards without limits | 65 to 88 ms | 0 |
| [`--link-mbit`](../../docs/scale.md#the-leaders-link) set to the card's rate | 69 to 83 ms | 0 |
| Spreading without the flag, by the most that any link has delivered while full | 67 to 87 ms | 0 |

So the flag is a remedy, and the last row would pass the test of the pause. It was left out. It turns spreading on for everyone whose link has once been full, and its copies need room that the
memory budget reserves only with the flag, and would have to take from the keys. Nor does it mend `TestNoisyVMs`, which still failed on 107 and 128, as it did with the flag.
Spreading only for 5 s after the leader's link is full failed `narrow-creep` and `two-narrow-from-the-start`, each on one seed of two.

**No system can pass `TestNoisyVMs` on every seed.** The pauses are drawn from the seed alone. On 107 and 128, *all five machines* stop in the last second of the fault that misses, for 67 and 58 ms.
On 16569 they stop for 169 ms, where the limit is 68. A tenth of that second's calls are then late before any replica runs again. Of seeds 1 to 100,000, about 450 have such a stop of over 80 ms.
Five stopped replicas are promise 4's case, which the test's measure does not tell from promise 3's. The test is unchanged.

## The scoring

A later review ran both seeds again, with one thing changed each time. These are the p99s of the last second of the loss on 107, and of the quota on 128.

| Run | 107 | 128 |
|---|---|---|
| As in the test | 167 ms, a miss | 93 ms, a miss |
| With no fault injected | 176 ms, a miss | 117 ms, a miss |
| With cards without limits | 92 ms, a miss | 68 ms, a miss |
| With no stops of all machines | 37 ms | 47 ms |

So the test charges to a fault what happens without one. The system is not blameless, since its full link makes such a stop cost more. That part has its own test, above.

A scoring that left out the windows around such stops passed on 69 of the seeds 101 to 130 and 201 to 240. On 218 the leader alone pauses for 109 ms, and that second's p99 is 264 ms.
It was not kept, since it bounds no latency in those windows, and so is less strict.

**Closed** by [spreading always](../fan-out.md#without-a-flag).
