# B287: a client that kept changing its token could fill a relay's memory and stall it

**Found by** an independent test of the fix for [B257](b257-fixed-token-loses-leases.md), which caused it.

**How it showed.** Authentication was off. Four native connections asked a relay for a receipt without pause, each time with another made-up token. After 25 s the relay had 1.2 GB, and another client had finished under 40 puts, while 8 timed out.
Before that fix it had 288 MB, and 437 puts finished.

**Cause.** Each change of a connection's token put two events on the relay's inbox, past its bound, and the reader did not wait for them.

**Fix.** A connection's token changes at most once in 5 s. A request that comes sooner is ignored. This module's client has one token, and asks every 10 s. In that case the relay then had 312 MB, 835 puts finished and none timed out. Without the fix, in the next run, it had 2.1 GB, and 12 of 27 timed out.

**Test.** `native.TestAConnectionThatKeepsChangingItsTokenDoesNotFloodARelay`, which fails without the fix.
