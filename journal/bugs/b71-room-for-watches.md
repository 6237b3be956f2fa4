# B71: A full connection ended watches for good

**Found by** an independent test of the clients.

**How it showed.** A follower's pause of 1 s ended 3,232 of a relay's 36,000 watches. Our client's 16,385th watch was refused.

**Cause.** A native connection could have 16,384 watches, and both the relay and the client took that refusal as final.

**Fix.** By default a connection is limited only by its share of the replica's memory. A watch that is refused for room tries the other connections, slow ones included. If it had been created it then waits, and only a new one is refused.

**Cost.** `--max-concurrent-streams` limits native watches only if it is given.

**Test.** `relay.TestWatchesWaitForAVoterWithRoom`, `client.TestAWatchGoesWhereThereIsRoom`, `native.TestOneConnectionTakesAWatchForEachOfManyWorkers`.
