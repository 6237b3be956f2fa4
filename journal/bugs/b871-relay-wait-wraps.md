# B871: behind a busy relay, abandoned leases ended up to 5 s late

**Found by** [the last check](../promises-checked.md). In each of its first three recorded runs with trusted relays, an abandoned lease outlived its TTL by over 2.5 s, outages aside. Eight did in all.

**A wrong guess.** Expiry may lag by as long as renewals have waited in a relay, and these runs had faults, so the checker seemed too strict.
A build that logged each tick's lag, and its causes, showed relays reporting waits of 4,294,967,292 ms.

**Cause.** A relay's loop reads the clock once in each pass, but a renewal is stamped on its client's goroutine. If the loop was held up for a millisecond after that, a set could be sent before it had begun.
The negative wait wrapped round in an unsigned field. Each such set had all expiry in the cluster lag by the whole 5 s, for the next 2.5 s. No lease ended early.

**Fix.** A set's times are no later than the loop's. Clamping the one field would have left negative times in the link's estimate and the relay's histogram.

**Test.** `relay.TestARenewalThatCameDuringTheLoopsPassHasNotWaited` reports a wait of 49 days without the fix.
