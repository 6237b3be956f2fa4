# B721: a held repetition let a short lease expire

**Found by** an [independent check](../fleet-check.md) of [B682](b682-repeated-renewals.md)'s fix, which caused it.

**How it showed.** A relay's calls reached its replica at once, but the answers took 3.5 s. Plain gRPC streams renewed leases on a timer. Those of 2 s that were renewed every 1.6 and 1.8 s expired. On 8f1d38b1 they did not.

**Cause.** A repetition waited for the answer, or for a further renewal. So up to 4 s passed between commits, though the client had sent on time.

**Fix.** A timer sends what is held, 2 s after the last call, which is the shortest TTL. It is set only while something is held. The same run then lost none.

To hold only for leases that are known to be long would need no timer, but a stream's first renewals, which come just when a relay stops, would go unheld.

**Test.** `etcdapi.TestARepetitionIsSentBeforeTheShortestLeaseEnds`, which fails without the fix.
