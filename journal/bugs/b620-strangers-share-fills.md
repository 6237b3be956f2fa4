# B620: a relay held only 1,642 watch streams with tokens from elsewhere

**Found by** an independent test, looking for why [40,000 workers did not join](../relay-health.md#the-rolling-restart).

**How it showed.** `lab relays` with 8,000 workers and two relays failed while joining, with `REFUSED_STREAM`. In a run with 10,000, each relay refused about 1,400 watch streams, all as a stranger's.
Then 3,000 of etcd's clients, each with its own token from a replica, watched through one relay. After 20 s only 1,642 had their event, and two watches had ended. 861b0a1 also served 1,642.

**Wrong guesses.** That some work grew faster than the users. In profiles with about 3,500 and 7,500 workers joined, the sharing of uses and the receipts were each at most 2% of a server's CPU.
bcrypt was 46% and then 18% of a replica's. The workers used more than either kind of server, a fifth of it in the timers of etcd's `KeepAlive`.

**Cause.** A relay knows a token that it did not see issued only once a replica has accepted it. By then the stream had been charged, for life, to the strangers' share: 20 KB of 32 MiB.
A login is a stranger's call too, and needs the same room. A client with two relays often logs in at one and watches at the other, and a relay that restarts knows no token.

**Fix.** When a stranger's call is sent a response, its caller is identified again, and if known takes over the cost. All 3,000 then had their event in 0.5 s, and in 1.9 s after a restart of the relay.
A larger share would only have moved the limit. To ask a replica before admitting each stream would cost it a round trip.

**Not changed.** By the code, such a stream's unread events still count as a stranger's, and so does a wait for a lock until its answer. Neither was tried, nor were watches in JSON.

**Test.** `h2.TestAStreamLeavesTheStrangersShareOnceItsCallerIsKnown`, which fails without the fix.
