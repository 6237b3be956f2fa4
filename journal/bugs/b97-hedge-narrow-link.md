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

That left out transactions, writes that return keys, and each link's first large answer.

**The third fix replaces the second.** Declining cannot work for a write, since the hedge's answer may be the only copy of its result. So a replica now keeps a large answer, and *offers* it.
The relay takes one offer, and tells the others to forgo theirs once it has the answer. Every copy is treated alike, so none waits 100 ms for a replica that has stopped. What counts as large follows the link's estimate.

Three replicas behind 16 Mbit/s with a queue of 50 ms, on a busy machine, with 8 rounds of 1 MB answers. The figures are megabytes received for each call, in three runs. One crossing is 1.03.

| | Second fix | Offers | Waiting on any link | And for as long as it has run |
|---|---|---|---|---|
| One get, while every replica pauses for 30 ms | 1.55-1.56 | 1.04-1.30 | 1.30-2.33 | 1.17-1.30 |
| One transaction, likewise | 1.44-2.20 | 1.04-1.18 | 1.05-1.30 | 1.04-1.05 |
| Three gets at once | 1.12-1.25 | 1.25-1.55 | 1.16-1.37 | 1.03 |
| Three transactions at once | 2.07-2.50 | 1.51-1.77 | 1.20-1.29 | 1.03 |
| The slowest call, in seconds | 3.4-3.7 | 3.1-3.7 | 2.5-2.6 | 1.7-1.8 |

Offers alone made three readers worse. The first guess was that one connection starved another, so the relay now waits while any link brings a large answer, and heeds only the cluster's verdict.
A trace then showed the rest: pauses of over 100 ms in the middle of a transfer, as TCP mended a loss. So the wait grows with the time that the transfer has had.
The first row comes first in each run, and one or two of its eight answers still crossed twice. Such a pause at the very start cannot be told from a replica that has stopped.

**Cost.** A large call to a replica that freezes during the transfer is hedged 100 to 200 ms later, or through a relay up to twice as late as it froze. One that trickles waits until its replica is found slow.
An answer that is offered takes one more round trip. On a wide link that is only the first, or one that is ten times as large as any before it.

**Test.** `TestALargeCallIsHedgedOnlyIfItsTransferStops`, `TestALargeAnswerCrossesANarrowLinkOnce`. For the relay, `TestARelayDoesNotHedgeALargeWriteBeforeItsTransferCanHaveStalled`, `TestARelayHedgesALargeCallOnlyOnceItsTransferStops`,
`TestALargeAnswerCrossesARelaysLinkOnce`, `TestAnotherOfferIsTakenIfTheFirstFails` and `native.TestALargeAnswerIsOfferedAndThenSentOrForgone`.
