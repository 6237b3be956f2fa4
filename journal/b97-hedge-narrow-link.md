# B97: on a narrow link, the client's hedges failed its large calls

**Found by** an independent test of the clients.

**How it showed.** On 16 Mbit/s, with a deadline of 1.6 times the transfer, 10 of 10 puts of 1 MB and gets of 4 MB failed. etcd's client failed none.

**Cause.** A large call is late because of its size. It was hedged like any late call, and up to three copies shared the link.

**Fix.** A call is not hedged while its request or answer of over 64 KB has moved in the last 100 ms. On Linux a request is followed until the
other end has acknowledged it; elsewhere, until the socket has taken it. A read may be hedged before its answer begins. So a connection with over
half a second to go on a large answer is closed, if another will bring the same one sooner or its call has ended, unless it owes the answer to a write ([B123](b123-put-after-timeout.md) narrows that).

A relay's hedges towards the replicas are as they were. That is still open: `relay.TestARelayDoesNotHedgeALargeWriteBeforeItsTransferCanHaveStalled` is expected to fail.

**Cost.** A large call to a replica that freezes during the transfer is hedged 100 to 200 ms later. One that trickles waits until its replica is found slow.

**Test.** `TestALargeCallIsHedgedOnlyIfItsTransferStops`, `TestALargeAnswerCrossesANarrowLinkOnce`.
