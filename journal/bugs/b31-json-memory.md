# B31: JSON requests' headers killed a replica, and large responses doubled its budget

**Found by** an independent test of security.

**How it showed.** 12,000 anonymous connections, each with 16 KB of tiny headers and an unfinished body, took a replica with a budget of 1 GiB to 3.7 GiB. 100 transactions with responses of 56 MB took it to 2.2 GiB.

**Cause.** Headers were limited only in bytes, though each becomes an entry in two maps, and were charged to nobody. A response was charged after it had been decoded and made into JSON.

**Fix.** The connection counts a request's lines before `net/http` parses them, and fails one with over 100, on every path. A JSON call's headers are charged with its body. A response is charged, for all its copies, as it comes from
the store, and waits for room ([B21](b21-response-bursts.md)).

**Cost.** A request with about 100 headers or more gets 400. Huge responses are encoded one at a time.

**Test.** `ports.TestARequestOfEndlessHeadersIsNotParsed`, `gateway.TestHeadersAreChargedToo` and `TestLargeResponsesWaitForRoomBeforeTheyAreEncoded` fail without the fix.
