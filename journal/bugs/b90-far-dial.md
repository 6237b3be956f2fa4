# B90: a member with a round trip over 500 ms could never connect

**Found by** an independent test of the core.

**How it showed.** A member 270 ms away served on its old connections, and never again after a restart. After a restart of all, the cluster stayed down.

**Cause.** A dial had a fixed 500 ms. The greeting, with TLS, had a fixed 2 s.

**Fix.** A dial has 3 s, and another starts beside it every 500 ms, so a healed link is found as soon as before. Each greeting in a row that runs out of time doubles the next one's, up to 8 s.

**Cost.** Up to six dials at a time for each lane to an unreachable peer. A round trip must still be under 3 s, as it had to be for data.

**Test.** `peer.TestAFarPeerIsReached`. `TestAStrangerIsToldWhyItIsRefused` calls `greet`, since `connectAndSend` has been split, and asserts the same.
