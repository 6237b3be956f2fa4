# B126: a healthy replica with 200 connections failed calls of clients with few retries

**Found by** an independent test of the fix for [B66](b66-slow-replica-refuses.md), which caused it.

**How it showed.** With no fault, each of 220 Go clients with one endpoint and `MaxUnaryRetries` of 1 or 2 had a put fail.

**Cause.** A replica with a crowd bounced a call of each client twice while it was well, to learn whom it could send away if it were starved later.

**Fix.** That is undone. Any bounce can fail a call, so a healthy replica makes none.

**Cost.** A starved replica must again read a call from each client before it can send it away. When that was last measured, with 5% of a core and 600 clients, it took 9.7 s and
83 calls timed out. Sending everyone away, as before B66, took 1.25 s. This is open, and `etcdapi.TestAStarvedReplicaNeedsNoCallFromAClientToSendItAway` shows it.

**Test.** `etcdapi.TestAHealthyReplicaFailsNoCallOfACrowd` fails without the fix. `TestAStarvedReplicaNeedsNoCallFromACrowdToSendItAway` asserted the trials in good health. It became
the test of the open bug, and `TestAStarvedReplicaSendsAwayThoseWhoHaveSomewhereElse`, which keeps its other checks.
