# B1362: Lock calls with one lease voided each other's claims

**Found by** an independent test of locks, which also proposed the fix. It came with [B140](b140-unanswered-join.md#a-turn-is-claimed-in-the-log)'s claims.

**How it showed.** On a healthy cluster, 128 calls with one lease waited for a lock. When it came free they wrote their key 26,048 times, and 78 timed out after 10 s. At `cae2f07e` all had returned in 0.17 s.

**Cause.** A claim counts only while its call's write is the key's latest. A call whose claim failed wrote the key and claimed again, and each such write voided the others' claims.

**Fix.** That write has no ticket, so the store already takes it for a claim. Now the call does too. In the same case none times out.

**Cost.** None.

**Test.** `steadyhand.TestACallGetsItsTurnHoweverOftenOthersWithItsLeaseGetTheirs` fails without the fix. `store.TestAnEvictionSparesAKeyThatSomebodyMayHold` checks that such a write stops an eviction.
