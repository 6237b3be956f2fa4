# B917: a JWT with an expiry of 0 never expired

**Found by** a check of leases and limits, and again by an independent test of access.

**How it showed.** A token with `exp: 0` could put, where one with `exp: 1` could not.

**Cause.** The JWT library takes a time of zero for none, and a test required that, since etcd does the same. The library also lets a huge number overflow, so `nbf: 1e300` was in the past.

**Fix.** `api.JWTTime` reads both claims, and limits a number before it converts it.

**Cost.** Whoever signs tokens with `exp: 0` to mean "never" must leave the claim out.

**Test.** `login.TestJWTsSignedElsewhere`, of which three cases fail without the fix. Its case of a zero expiry used to require the bug.
