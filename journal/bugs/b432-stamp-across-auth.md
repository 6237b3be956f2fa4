# B432: a late copy of a renewal counted again if authentication had been switched

**Found by** a fresh seed (`TestSeedsWithUsers`, 910002733, at `45a6b6f`). A replica woke from a pause of 3 s, and its copy of an answered renewal gave an abandoned lease a new TTL.

**Cause.** A [stamp](../lease-sets.md#renewals) hashed the session with the user, so that nobody could forge another's. While authentication is off there is no user, so two copies looked like two senders.

**Fix.** The stamp keeps the user apart, in 24 bits, and "no user" matches any. Dropping the user altogether was simpler, but whoever learned a session could then have stopped its renewals in silence.

**Test.** `lease.TestACopyOfARenewalIsKnownThoughAuthenticationWasSwitched`. The seed fails without the fix, and passes with it applied to that commit.
