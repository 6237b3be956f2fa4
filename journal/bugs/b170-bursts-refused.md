# B170: a burst of middling writes from etcd's client was refused

**Found by** independent tests of gRPC.

**How it showed.** On a healthy cluster at 5 GiB, 2,340 of 4,000 puts of 20 KB, sent at once, got "too many requests" (1,413 at db2dd87). So did compare-and-swaps of 16 KB. etcd serves them all.

**Cause.** The door holds 24 MiB of calls, and refuses the rest. Only writes of 64 KiB or more then waited and were submitted again, since a refusal did not say whether the replica was overloaded or only full.

**Fix.** It now says so (`Answer.full`), through a relay too. Over gRPC, a call of any size that found a queue full waits, charged to its caller's share, for up to three quarters of its timeout. Further attempts are spaced by their
size, and no longer by 2 ms each. A refusal for overload reaches the client as before. At 2 and 5 GiB all 4,000 now succeed, with 1, 16 or 20 KB each.

**Still open:** a burst that is larger than the caller's share of the limit on messages. HTTP/2 lets each new call send 20 KB unasked, and what cannot be held must be refused. At 1 GiB, 1,832 of the 4,000 puts of 20 KB
still failed, and 334 with 16 KB (measured when calls waited for a quarter of their timeout). JSON does not wait either ([B1321](b1321-json-bursts-refused.md)).

**Tried, and undone.** A connection was told that it may have only as many calls as half of the limit on messages holds (about 1,200 for each GiB), and more as it opened calls that last. The rest waited in the client, and all 4,000
succeeded at 1 GiB. But a new stream of renewals waited in the same line, and leases expired ([B219](b219-renewals-behind-calls.md)). That is worse than a refusal, so the limit is gone. A low `--max-concurrent-streams`
has the same effect and the same risk. Not reading the connection was only considered: it also stops the rest of the requests that have room, and its renewals.

**Cost.** While the door is full, a call may be refused three quarters of its timeout later than before, and counts as an open call meanwhile. The native answer has one more field, which older clients and relays ignore.

**Test.** `etcdapi.TestABurstThatFillsTheDoorIsWaitedOut`, `TestACallThatFindsTheDoorFullWaitsForMostOfItsTimeout` and `replica.TestAFullDoorSaysThatItIsNotOverloaded`.
`etcdapi.TestABurstBeyondTheLimitOnMessagesIsWaitedOut` is expected to fail, as it was before the limit. It replaces `TestBurstsOnManyConnectionsAreWaitedOut`, which needed ten connections to show the same.

## Narrowing the windows

[This patch](../data/b170-tight-windows.patch) tells a connection with many calls to send only 2 KB of each request until there is room. Its streams of renewals keep their windows.
On three real replicas of 1 GiB it ended nearly all refusals for want of bytes: 0 and 24 of 4,000 puts of 20 KB, against 686 and 795. But some 1,300 still failed either way, as did 650 to 1,270 with 16 KB.
An open call costs about 4.5 KB in itself, so the limit on calls holds about 2,700 for each GiB. Even 16,000 puts of 100 bytes lost over half. The patch was not kept.

What is left cannot be closed for every client. A replica with bounded memory must refuse a further call, or keep it from being opened. HTTP/2 has one number for that, which also holds back a new stream of renewals.
Only the size of the burst that fits can change. etcd's Go client could be made to repeat a refused call, but it would do so a hundred times in a true overload.
