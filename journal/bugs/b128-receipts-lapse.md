# B128: A receipt let an expired token read for ever

**Found by** a review of the fix for [B55](b55-receipts.md).

**How it showed.** By reading: whoever had once shown a valid token could put its receipt away, and use it at any later time.

**Cause.** A receipt had no end of its own.

**Fix.** A receipt carries, under its seal, the time when it lapses: a minute after it was given, or after its token's expiry if that is later. Only a valid token or a receipt that has not lapsed gets a new one. So, as with an open stream, access ends when its holder goes away. A relay renews every 10 s the receipts that it needs.

While it is renewed, a receipt still allowed more than a stream does, until [B166](b166-receipts-too-wide.md).

**Cost.** Streams and waits whose token has expired end if their relay reaches no serving replica for about a minute. A receipt is 8 bytes longer.

**Test.** `native.TestAReceiptServesOnlyWhatOutlivesAToken` (a lapsed receipt added), `relay.TestAReceiptIsRenewedOnlyWhileItIsNeeded`.
