# B97: on a narrow link, the client's hedges failed its large calls

**Found by** an independent test of the clients.

**How it showed.** On 16 Mbit/s, with a deadline of 1.6 times the transfer, 10 of 10 puts of 1 MB and gets of 4 MB failed. etcd's client failed none.

**Cause.** A large call is late because of its size. It was hedged like any late call, and up to three copies shared the link.

**Fix.** A call is not hedged while its request or answer of over 64 KB has moved in the last 100 ms. On Linux a request is followed until the
other end has acknowledged it; elsewhere, until the socket has taken it. A read may be hedged before its answer begins. So a connection with over
half a second to go on a large answer is closed, if another will bring the same one sooner or its call has ended, unless it owes the answer to a write ([B123](b123-put-after-timeout.md) narrows that).

A relay made the same mistake towards the replicas, and now follows the first rule too. With 16 Mbit/s behind it and 0.8 s a call, all of 10 puts and 10 gets of 1 MB failed before, and 0 and 1 after.

**Still open.** That get was hedged before its answer began, so the answer crossed twice. A relay cannot stop the second copy as the client does, since its link carries every client's calls and watches.
It would take a protocol that sends answers in pieces and can cancel them. Reads of many keys are never hedged, so this is for one key, or a write that returns keys.
`relay.TestALargeAnswerCrossesARelaysLinkOnce` is expected to fail.

**Cost.** A large call to a replica that freezes during the transfer is hedged 100 to 200 ms later. One that trickles waits until its replica is found slow.

**Test.** `TestALargeCallIsHedgedOnlyIfItsTransferStops`, `TestALargeAnswerCrossesANarrowLinkOnce`. For the relay, `TestARelayDoesNotHedgeALargeWriteBeforeItsTransferCanHaveStalled` and `TestARelayHedgesALargeCallOnlyOnceItsTransferStops`.
