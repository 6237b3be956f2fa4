# B1382: tests that needed luck, or an idle machine

**Found by** running the tests again and again on a busy machine, in shuffled order, and under the race detector where `scripts/test` uses it. The last was found by a review of the code.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `etcdapi.TestANewcomerWhoTookAnothersPlaceIsLetInWhenThatOneReturns` | 4 of 35 | gRPC had to send its call within a glimpse of 2 ms. After one that a pause has lengthened, the next can be 15 s away, which is [B66](b66-slow-replica-refuses.md). | The client reads the goodbye only once it has sent its put. So do those of the two similar tests. `h2.TestAGlimpseLeavesItsClientTheWholeWindow` checks the window, in simulated time. |
| `etcdapi.TestHealthyReplicasFailNoLoginOfAClientWithOneAttempt` | 2 of 74 | A connection that came up late changed the order of its client's turns, so that replicas saw logins with no put between them, which is B126. With one dial delayed by 450 ms, 4 of 12 runs failed. | Each client first reaches all its endpoints. With the same delay, none of 12 failed. |
| `etcdapi.TestAStarvedReplicaSendsAwayThoseWhoHaveSomewhereElse` | once | It counted the lobby at one instant, and a guest is out of it during a glimpse. This cause was read from the code, and not reproduced. | It and a similar test let a glimpse end, as that of a slow replica did. |
| `store.TestAStoreThatShedsFollowsTheLogOrKnowsThatItHasNot` | 1 of 63 | None of its 100 random cases was of a kind that it requires. | It and five similar tests draw further rounds until they have met every kind, and fail after eight. |
| `relay.TestGuessesAreNotCheckedOnceTheirSenderHasHungUp` | once | It allowed 20 s for what takes five runs of bcrypt. Under the detector, runs that passed took up to 18 s. | It allows 30 runs, as measured, where that is longer. |
| `heap.TestMemoryIsTouchedOnlyAheadOfGrowth` | only when shuffled | An earlier test had touched the memory. | It has a process of its own. Returning the memory to the system did not help. |
| `heap.TestTheHeapGrowsByMoreWhenMarkingCostsMore` | 1 of 200 | It allocated in simulated time, and outran collections, which take real time. | It lets each collection end. |
| `gateway.TestABurstOfRequestsWaitsForRoom` | never | The burst had to arrive within 200 ms. | It waits for the refusal. |
