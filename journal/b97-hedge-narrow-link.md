# B97: on a narrow link, the client's hedges failed its large calls

**Found by** an independent test of the clients.

**How it showed.** On 16 Mbit/s, with a deadline of 1.6 times the transfer, 10 of 10 puts of 1 MB and gets of 4 MB failed. etcd's client failed none.

**Cause.** A large call is late because of its size. It was hedged like any late call, and up to three copies shared the link.

**Fix.** A call is not hedged while its request or answer of over 64 KB has moved in the last 100 ms. On Linux a request is followed until the
other end has acknowledged it; elsewhere, until the socket has taken it. A read may be hedged before its answer begins. So a connection with over
half a second to go on a large answer is closed, if another will bring the same one sooner or its call has ended, unless it owes the answer to a write ([B123](b123-put-after-timeout.md) narrows that).

A relay made the same mistake towards the replicas, and now follows the first rule too. With 16 Mbit/s behind it and 0.8 s a call, all of 10 puts and 10 gets of 1 MB failed before, and 0 and 1 after.

That get was hedged before its answer began, so the answer crossed twice. A relay cannot stop the second copy as the client does, since its link carries every client's calls and watches.

**A second fix.** A relay notes whether each link's latest large answer took over 100 ms. A hedge of a read on such a link asks for no answer over 64 KB, and the replica declines it if that is what it finds.
The read is then hedged again, for any answer, only once 100 ms have passed and no large answer is moving on the first copy's link. With 16 Mbit/s behind a relay, and 15 rounds of gets of 1 MB:

| | Crossings for each get, before | After | Median seconds, before | After |
|---|---|---|---|---|
| One reader, while every replica pauses for 30 ms | 2.99 | 1.13 | 1.24 | 0.59 |
| Three readers at once | 2.02 | 1.15 | 1.65 | 1.11 |

**Still open.** A link's first large answer can still be a second copy, and so can that of a transaction, or of a write that returns keys. Reads of many keys are never hedged.
Limiting every hedge would cover the first case, but would delay large reads by 100 ms on wide links too, whenever a replica stops. The rest would take a protocol that sends answers in pieces and can cancel them.
`relay.TestALargeAnswerCrossesARelaysLinkOnce` is expected to fail.

**Cost.** A large call to a replica that freezes during the transfer is hedged 100 to 200 ms later. One that trickles waits until its replica is found slow.
On a relay's narrow link, so is a large read whose replica has stopped before answering. The request's `result_bytes` now has a meaning for a read, which an older replica ignores.

**Test.** `TestALargeCallIsHedgedOnlyIfItsTransferStops`, `TestALargeAnswerCrossesANarrowLinkOnce`. For the relay, `TestARelayDoesNotHedgeALargeWriteBeforeItsTransferCanHaveStalled` and `TestARelayHedgesALargeCallOnlyOnceItsTransferStops`.
`relay.TestAHedgeOfAReadBringsNoLargeAnswerOverANarrowLink` and `native.TestAHedgeOfAReadIsDeclinedIfItsAnswerIsLargerThanWanted` fail without the second fix.
