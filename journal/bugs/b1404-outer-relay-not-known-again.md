# B1404: behind two relays, a short outage costs a client with an expired JWT its leases (open)

**Found by** an independent test of the fix for [B1302](b1302-stand-in-lost-on-redial.md). `cae2f07e` has it too.

**How it shows.** A relay's endpoint was another relay, which was paused for 6 s. Both Go clients, whose fixed JWTs had expired, lost their watches and their leases of 20 s, in two runs of two. Those at the inner relay lost nothing.

**Cause.** The inner relay's stand-in for a receipt ends with the connection. Steadyhand's client gets it back by the blank receipt that it showed before, but a relay shows none.

**Why it is open.** No fix was built. A relay would also have to ask again for every token on each new link, ahead of its watches and renewals.
Until then those tokens are expired, so the requests are paced as a stranger's, on the link that all its clients share. That could harm more than it mends.

**Test.** `relay.TestARelayGivesAnotherTheMeansToKnowItAgain` is expected to fail. It shows the cause, and not the lost lease.
