# B170: a burst of middling writes from etcd's client was refused

**Found by** independent tests of gRPC.

**How it showed.** On a healthy cluster at 5 GiB, 2,340 of 4,000 puts of 20 KB, sent at once, got "too many requests" (1,413 at db2dd87). So did compare-and-swaps of 16 KB. etcd serves them all.

**Cause.** The door holds 24 MiB of calls, and refuses the rest. Only writes of 64 KiB or more then waited and were submitted again, since a refusal did not say whether the replica was overloaded or only full.

**Fix.** It now says so (`Answer.full`), through a relay too. Over gRPC, a call of any size that found a queue full waits, charged to its caller's share, for up to a quarter of its timeout. Further attempts are spaced by their
size, and no longer by 2 ms each. A refusal for overload reaches the client as before. At 2 and 5 GiB all 4,000 now succeed, with 1, 16 or 20 KB each.

**Still open:** a burst that is larger than the caller's share of the limit on messages. HTTP/2 lets each new call send 20 KB unasked, and what cannot be held must be refused. At 1 GiB, 1,832 of the 4,000 puts of 20 KB
still failed, and 334 with 16 KB. Two ways to hold the client back were considered. Not reading its connection also stops the rest of the requests that have room, and its renewals. A lower limit on a
connection's calls would make a client with that many streams of renewals hang. An operator who has none can set `--max-concurrent-streams`: with 1,000, all succeeded. JSON does not wait either.
And a burst that takes over a quarter of its timeout to drain is refused in part: 1,874 of the puts, with a timeout of 5 s on a busy machine.

**Cost.** While the door is full, a call may be refused a quarter of its timeout later than before, and counts as an open call meanwhile. The native answer has one more field, which older clients and relays ignore.

**Test.** `etcdapi.TestABurstThatFillsTheDoorIsWaitedOut` and `replica.TestAFullDoorSaysThatItIsNotOverloaded`. `etcdapi.TestABurstBeyondTheLimitOnMessagesIsWaitedOut` is expected to fail.
