# B1083: a quiet stream through a relay did not count as a use of its token

**Found by** an independent test of permissions.

**How it showed.** Tokens lasted 240 s. A watch or an Observe was open through a relay for two minutes, and its token was refused 195 s after it had closed.

**Cause.** The replicas learn of a relay's streams when it renews their receipts. It put that off until a minute before the time sealed into the token.

**Fix.** Only a JWT's receipt is put off.

**Cost.** A relay sends a small frame every 10 s for each receipt from the start, as it did for older tokens.

**Test.** `relay.TestAQuietStreamShowsASimpleTokenLongBeforeItsExpiry`.
