# B55: Through a relay, waits and watches died with their token

**Found by** independent tests of the clients and of their histories.

**How it showed.** A Lock that waited through a relay past its token's expiry failed, and its key kept the lock. Observe ended, and so did a watch that moved or fell behind.

**Cause.** A replica checks a token's expiry once, when a call arrives. A relay makes a lasting call out of many calls and streams, and the replicas checked each.

**Fix.** A replica gives a receipt for a token that has not expired: a second seal under the user's key. With it, the expired token is believed for a watch, and for the later steps of one call ([B166](b166-receipts-too-wide.md)). The relay asks for one for each stream and each lasting call, and still checks expiry at its own door. No replica keeps anything, so a receipt outlasts restarts, and whatever revokes a token voids it.

Trusting only named relays would have left the default broken. Tying the favour to a connection would have failed after every restart of a replica.

**Cost.** Protocol: a frame, and two fields each in `Request` and `WatchControl`, which older clients never see. Anyone with a valid token can get a receipt, and keep that access for as long as it renews the receipt every minute ([B128](b128-receipts-lapse.md)), or until the token is revoked. An open stream or call allows as much, but ends with its connection. A token that expires between the first read and the first write of a Lock still fails it, before it has a place.

**Test.** `relay.TestStreamsAndWaitersOutliveTheirTokens`, `native.TestAReceiptServesOnlyWhatOutlivesAToken`.
