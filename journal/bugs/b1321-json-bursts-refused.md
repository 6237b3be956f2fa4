# B1321: a burst of JSON puts is refused

**Open. Found by** an independent test of other clients.

**How it showed.** On a healthy cluster at 1 GiB, 349 of 400 puts of 64 KB, sent at once, got 429. etcd serves them all, and so did gRPC.

**Cause.** A request was charged, at eight times its size, as it was read. One that is half read cannot wait, since such requests could fill the room and wait for each other.

**Tried, and undone.** With [this patch](../data/b1321-json-waits-for-room.patch), a request that gives its length waits for room for the whole before any of it is read. All 400 then succeeded, with `prev_kv` too.
But an independent test stalled 200 uploads of 88 KB after their first bytes. They held all of their address's room, so its other JSON puts waited 15 s, and its large gRPC puts timed out. That is worse than a refusal.

Two repairs were considered and not built. Letting a reservation lapse after 100 ms would still hold the line for seconds, since only three uploads of 1.5 MB fit at once.
Reading each body first, at its own size, lets waiting bodies fill the room.

**Test.** Expected to fail: `gateway.TestABurstOfRequestsWaitsForRoom`.
