# B2010: a sidecar that reached nobody for 26 s could panic

**Found by** `BenchmarkUpstreamOfWorkers`, when its 8,000 relays starved each other. No release had it.

**Cause.** A call that had waited too long for a link was given its turn, to be refused, from inside the queue's `DeleteFunc`. A set of renewals then takes its time from its last renewal. If that had time left, the set was pushed onto the queue that was being edited.

**Fix.** Such calls get their turns after the edit.

**Test.** `relay.TestAStrandedSidecarAnswersEachRenewalOfASetOnce` panics without the fix.
