# B780: wrong passwords stalled logins after their sender had left

**Found by** [an independent check](../fleet-check.md), and as old as 8f1d38b1 at least.

**Cause.** A relay dropped a waiting call only at its deadline, and these had none. It fed them to the replicas a window at a time, and each cost a run of bcrypt and four times that in rest.
They kept their address's share of the windows full, so its other logins waited. A replica, too, checked passwords for closed connections.

**Fix.** A login carries `service.Call.Unwanted`. A replica asks it before running bcrypt, and a relay at each tick.
The relay's link stays open, so it sends `KIND_FORGO` for the copies that are out. Without that, up to 64 would stay queued at a user's home, for as long as 10 s. An older replica ignores the frame.

Three replicas with `GOMAXPROCS=4` and one relay got 400 guesses at a time for 2 s. The guesser exited, and four users logged in for the first time, with 5 s each. One run each, on a busy machine:

| The guesser | Before | After |
|---|---|---|
| etcd's client, 1 connection | all timed out | 90 to 518 ms |
| etcd's client, 100 connections | all timed out | 81 to 126 ms |
| This module's, 100 connections | not run | 99 to 211 ms |

**Left.** This module's client sends nothing when one login is canceled and its connection stays open, so that one is still checked. While a guesser stays, logins from its own address still share its turns.

**Tests.** `relay.TestGuessesAreNotCheckedOnceTheirSenderHasHungUp` and `TestLoginsThatNobodyWaitsForAreDroppedAndForgone` fail without the relay's part.
`login.TestAFloodOfGuessesIsBounded` and `native.TestALoginIsUnwantedOnceForgoneOrItsConnectionCloses` fail without the replica's.
