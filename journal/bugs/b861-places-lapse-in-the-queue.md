# B861: a starved replica could let the clients that it had sent away back in

**Found by** `caches` with etcd's client, where [p99 was 2,464 ms](../musts-measured.md) nine seconds into the CPU fault. The p99s of that second and the next two fit 7 to 9% of calls waiting until the fault's end, which is about 40% of the clients being back.

**Cause.** A client that is sent away dials again at once, and the lobby kept its place for 5 s. But no connection is accepted while many hang-ups wait to be read, and a starved replica takes longer than that over a thousand.
A build that logged the lobby showed 480 of 1,001 clients in the listener's queue for 7 s, until ten seconds into the fault. Their places lasted only because one more client on that host was sent away just in time.
Without a place they pass for newcomers, and are served. The lapse itself was seen only in the test.

**Wrong guess.** The figures were first taken for [B700](b700-writes-at-a-slow-replica.md) again.

**Fix.** No place lapses while accepting is put off, or while expected clients are still arriving. In the next run 990 clients were in that queue for 7 s, and all went to the lobby.

**Cost.** The place of a client that never dials again is open to a newcomer on its host for longer ([B66](b66-slow-replica-refuses.md)).

**Test.** `etcdapi.TestAPlaceIsKeptWhileItsClientMayBeWaitingToBeAccepted` fails without the fix.
