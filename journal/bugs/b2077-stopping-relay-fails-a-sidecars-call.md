# B2077: a relay that stopped with a call in doubt failed that call at its sidecar

**How it showed.** `TestStreamsOutliveTheirJWTAndEveryRelayBehindTheirSidecar` failed in 2 runs of 4 on a busy machine. In the run whose log was kept, a worker's renewals ended with "request timed out, possibly due to connection lost", and its lease expired.
With a renewal every 5 ms and five rounds of restarts, 5 of 6 chains of three relays failed.

**Cause.** A relay had lost its own link with a renewal under way, and was told to stop before it had another. It rightly answered that the outcome was unknown.
The sidecar would have sent the call again had that relay been killed, but it passed this answer on. I first looked for a lost receipt, and the JWT had nothing to do with it. A put would fail in the same way.

**Fix.** A relay takes that answer, which only relays give, as it takes a lost link. It sends the call again under the same identity, until the call's time is up. Then 12 of 12 such chains passed.
CI met the same failure, and a second, separate search ended at the same fix, kept to calls that have an identity. With the race detector, the unchanged test had failed 5 runs of 20, and then passed 42 of 42.

**Test.** `relay.TestAWriteThatAnotherRelayLeftInDoubtIsAskedForAgain`. The test that found it is unchanged.
