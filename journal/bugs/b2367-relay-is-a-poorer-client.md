# B2367: relays lacked three of the Go client's rules

**Found by** an independent test of sidecars, on real processes.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Lists through a sidecar timed out while one middle relay was frozen. | A list is too costly to hedge, and nobody gives a verdict on a relay. So it waited for 2.5 s of silence. | It leaves an endpoint that ignores a ping for 100 ms while another answers, unless its answer is arriving. | `wholenode.TestAListLeavesAFrozenRelay` |
| Once a lent certificate named another user, every write failed for five minutes. | The relay kept its session, which the first user owned. | `routing.RetryState` now says when a new session is needed, for the client and the relay. | `relay.TestALentWriteLeavesASessionThatIsAnotherUsers` |
| Restarts of middle relays in turn ended waits for a lock whose JWT had expired. | A relay that has just been shown a receipt hands the same one back. That passed for a renewal, until the receipt lapsed. | A receipt that is no newer is asked for again after 2 s. | `relay.TestAReceiptThatIsNoNewerIsAskedForAgainSoon` |

**Cost.** A list that takes over 100 ms draws pings, and a replica that pauses for 200 ms may have its list made twice.
