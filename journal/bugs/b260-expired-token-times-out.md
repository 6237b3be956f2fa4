# B260: through a relay with a paused replica, a write whose token had expired timed out

**Found by** an independent test of the clients. It is what was left of [B108](b108-hedged-refusal.md).

**How it showed.** Forty of etcd's Go clients had a password and an expired token. One replica was paused, and each made a put through a relay. Between 2 and 10 failed with "request timed out", and the last ended after 4 s. With valid tokens none failed.

**Cause.** One copy went to the paused replica. The other was refused for its token, but the first would run if authentication were off by then. So the relay waited, and then had to call the outcome unknown.

**Fix.** While authentication is on, a relay sends no write whose token is malformed or has expired by its own clock. It first sends a read with that token, which is hedged, and passes on the refusal. If the read succeeds,
authentication has just been turned off, and the write follows. All 40 puts then succeeded within 0.4 s, whichever replica was paused.

**Limits.** A token that has been revoked, or expires between the relay and the replica, is still found out by the write itself, which can then time out in the same way.

**Cost.** Such a write costs a read in place of an entry in the log.

**Test.** `relay.TestAnExpiredTokenIsRefusedThoughOneVoterIsSilent`, which fails without the fix.
