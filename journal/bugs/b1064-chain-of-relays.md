# B1064: behind two relays, a wait does not outlive its JWT (open)

**Found by** an independent test of access.

**How it shows.** A relay's endpoint is another relay. Once its JWT has expired, a Lock or Campaign fails with "invalid auth token" when its turn comes, and an Observe ends. Its key used to stay too, until [B1061](b1061-voided-waiter-keeps-lock.md).

**Cause.** A relay cannot give receipts. It stands in for one token's watches and renewals on each connection, and for no other call.

**Not fixed.** The inner relay would have to pass receipts on in both directions. That was not attempted.

**Test.** `steadyhand.TestAWaitOutlivesItsJWTBehindTwoRelays` is expected to fail.
