# B2334: a caller with no credential took a replica past its memory budget, or hid all slow requests

**Who found it.** An independent test of tenants.

**How it showed.** 16,000 idle WebSockets took a replica with a budget of 512 MiB to 900 MiB. And four connections whose reads claimed to be 71 minutes old kept every really slow call out of the log and of `top`.

**Causes.** A request over HTTP/1 was charged only for its headers, though an open stream holds about 55 KB for as long as it likes. And anyone's word on its call's age was believed.

**Fix.** A stranger's WebSocket or JSON stream is charged to the small share that all strangers have. A stranger's call has no age before it reached the server.

Ranking every slow call by the server's own time was tried too. It stopped `top` from showing the calls that had waited longest in their clients, which is what an operator needs in an overload. So users are still believed, and `top` names them.

**B2531** came from this fix, and an independent test of it found it. A relay takes a token that it has not seen accepted for a stranger's, so after its restart only 21 of 300 users could open a JSON watch.
A relay now asks a voter about such a token before it opens the stream, as it does for gRPC. `steadyhand.TestUsersOpenJSONWatchesAtARelayThatHasNotSeenTheirTokens` shows it.

**Cost.** One read at a voter for each stream whose token a relay does not know yet.

**Tests.** `gateway.TestAStrangersIdleStreamsAreChargedToItsShare` and `explain.TestWhatAStrangerSaysOfItsAgeHidesNoSlowCall`.
