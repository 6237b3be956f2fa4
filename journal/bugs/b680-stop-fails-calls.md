# B680: a graceful stop failed the writes of busy clients

**Found by** [`lab relays`](../relay-health.md#the-rolling-restart) with 8,000 workers: 249 calls failed, the first with "error reading from server: EOF, received prior goaway".

**Cause.** A stopping server sent a GOAWAY that named no last call, and closed every connection a second later. A write that it had taken lost its answer if the commit took longer.
And a client that was too busy to read in that second went on sending, and could not tell whether those writes had run.

**Fix.** Before the close, `h2.Server.Conclude` sends a second GOAWAY, with the last call that was read. gRPC repeats later ones by itself, whenever it gets to read that.
The server then waits, for up to 10 s, only for the answers that it owes. Replicas do the same, and name the last call when they shed too.

A longer `closeGrace` was the first idea. It would only move the limit, and one frozen client would prolong every stop. That matters, since gRPC's wait between dials grows with the time that a port is closed.

**Test.** `etcdapi.TestAStoppingServerAnswersTheWritesThatItHasTaken` and `TestAClientThatHearsLateOfAStopLosesNoWrite`. Without the fix both fail with that very error.
