# B170: a burst of middling writes from etcd's client was refused

**Found by** independent tests of gRPC.

**How it showed.** On a healthy cluster at 5 GiB, 2,340 of 4,000 puts of 20 KB, sent at once, got "too many requests" (1,413 at db2dd87). So did compare-and-swaps of 16 KB. etcd serves them all.

**Cause.** The door holds 24 MiB of calls, and refuses the rest. Only writes of 64 KiB or more then waited and were submitted again, since a refusal did not say whether the replica was overloaded or only full.

**Fix.** It now says so (`Answer.full`), through a relay too. Over gRPC, a call of any size that found a queue full waits, charged to its caller's share, for up to a quarter of its timeout. Further attempts are spaced by their
size, and no longer by 2 ms each. A refusal for overload reaches the client as before. At 2 and 5 GiB all 4,000 now succeed, with 1, 16 or 20 KB each.

At 1 GiB, 1,832 of the puts of 20 KB still failed, since HTTP/2 lets each new call send 20 KB unasked, and what cannot be held must be refused. So a connection is now told that it may have only as many calls as
half of the limit on messages holds (about 1,200 for each GiB), and the rest wait in the client. That number is raised as it opens watches, streams of renewals and other calls that last, so they do not use it up.
`--max-concurrent-streams` replaces the rule. And a call that finds the door only full now waits for three quarters of its timeout. All 4,000 succeed at 1 GiB, with 5 s too, and those of 16 KB at 512 MiB.

**Still open:** several connections of one party that together send more than its share. The number must be given before a burst, so dividing it among connections would hold a busy one to a crawl beside many idle ones.
Not reading a connection also stops the rest of the requests that have room, and its renewals. On real processes, 4,000 puts over 4 and over 16 connections succeeded, since they were written fast enough. JSON does not wait either.

**Cost.** While the door is full, a call may be refused three quarters of its timeout later than before, and counts as an open call meanwhile. While a connection has all its calls open, its next waits in the client, even a read or a new stream.
The native answer has one more field, which older clients and relays ignore.

**Test.** `etcdapi.TestABurstThatFillsTheDoorIsWaitedOut`, `TestABurstBeyondTheLimitOnMessagesIsWaitedOut`, `TestACallThatFindsTheDoorFullWaitsForMostOfItsTimeout`, `TestStreamsDoNotCountAgainstABurst` and
`replica.TestAFullDoorSaysThatItIsNotOverloaded`. The second waited 30 s for one refusal. It now leaves the calls unanswered for 2 s, and checks every one. `etcdapi.TestBurstsOnManyConnectionsAreWaitedOut` is expected to fail.
