# B1321: a burst of JSON puts was refused

**Found by** an independent test of other clients.

**How it showed.** On a healthy cluster at 1 GiB, 349 of 400 puts of 64 KB, sent at once, got 429. etcd serves them all, and so did gRPC.

**Cause.** A request was charged, at eight times its size, as it was read. One that is half read cannot wait, since such requests could fill the room and wait for each other.

**Fix.** A request that gives its length waits for room for the whole before any of it is read, as a large one does over gRPC.
At first, 325 puts with `prev_kv` were still refused: those with room waited behind the others for room for their responses. They now come first, and room for one response is kept free. All 400 then succeed.

**Cost.** A request holds its room from its headers on, and a refusal can come up to 15 s later. A chunked request still does not wait.

**Test.** `gateway.TestABurstOfRequestsWaitsForRoom` fails without the fix.
