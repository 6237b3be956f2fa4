# B219: a new stream of renewals waited in the client behind other calls, and leases expired

**Found by** an independent test of the fix for [B170](b170-bursts-refused.md), which caused it.

**How it showed.** One etcd Go client had 4,000 slow reads outstanding, at a budget of 1 GiB. `KeepAliveOnce` took 13 s, and its lease of 5 s was gone. So was a `concurrency.Session` whose connection was reset once.
At 93a7a42 both were kept.

**Cause.** A connection was told that it may have only about 1,200 calls for each GiB. That number was raised for a stream of renewals, but only once the stream was open. Until then it waited in the client's line,
behind all other calls, where no server can prefer it.

**Fix.** That limit is undone, and a connection is again told 16,384. HTTP/2 has one number for all kinds of call, so no room can be kept in it for renewals. Raising it while the open calls are small
would still lose leases behind larger ones. The same wait remains, as at 93a7a42, for a client that has 16,384 calls open on one connection, or as many as an operator's `--max-concurrent-streams`.

**Cost.** More of B170 is open again: one connection's burst beyond its share of the limit on messages is refused in part.

**Test.** `etcdapi.TestANewStreamOfRenewalsDoesNotWaitBehindOtherCalls`. B170's `TestABurstBeyondTheLimitOnMessagesIsWaitedOut` is back in its earlier form, and expected to fail.
