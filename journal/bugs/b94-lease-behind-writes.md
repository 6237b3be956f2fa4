# B94: a client's own uploads made its lease expire

**Found by** an independent test of the clients.

**How it showed.** On 16 Mbit/s, a client that put 1 MB values from 16 goroutines lost its session of 10 s.

**Cause.** Renewals queued behind up to 4 MB of writes on each connection, and were given up after 2 s.

**Fix.** Those of [B49](b49-lease-behind-read.md) and [B54](b54-slow-renewals.md): a renewal that is held up goes by connections of its own, and is not given up.

**Cost.** As there.

**Test.** `TestRenewalsGoRoundOtherTraffic/large_writes`.
