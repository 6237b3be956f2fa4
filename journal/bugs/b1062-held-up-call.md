# B1062: an abandoned Lock or Campaign undid a Proclaim or an Unlock

**Found by** an independent test of relays and forwarding.

**How it showed.** A replica or relay lost its network for 2 to 4 s. Callers gave up, asked again elsewhere, and proclaimed or unlocked. When the fault ended, 19 to 46 of 90 abandoned calls put the old value back, or took the lock again and kept it.

**Cause.** The fault that holds up a call also holds up its cancellation. A call asked whether its caller was still there only if its key existed, and only over HTTP/2. When [B11](b11-late-join.md)'s condition failed a late write, the call just wrote again.

**A first fix was not enough.** Only a call that had lasted 0.2 s, and whose key had changed, asked again. Then 13 to 32 of 90 were still undone. The likely cause is that the request itself is lost, and looks new when TCP resends it ahead of the cancellation.

**Fix.** Every call hears from its caller between its read and its write, and again before it gives a turn that took over 0.2 s. Over HTTP/2 that is a PING.
HTTP/1.1 has none, so the server acknowledges what has come, waits two round trips, and asks the kernel whether the client has closed its end. That misses a close that is still in TCP's back-off.
So there a call also fails, with `Unavailable`, if it has lasted 0.2 s and its key has changed since the last revision that its server knew.

**Limit.** A proxy answers for itself, so nothing detects a request that was held up between the client and a proxy.

**Cost.** Each Lock and Campaign takes a round trip more to its client, and another after a wait. Over HTTP/1.1 each is two round trips and a millisecond. That was not timed.

**Test.** `steadyhand.TestACampaignThatWasHeldUpLeavesWhatItsCallerHasDoneSince`, of which six cases fail without the fix, and `TestALockRequestThatArrivesAheadOfItsCancellationLeavesNoKey`.
On real processes none of 90 is undone, in one run each of six cases: with JSON and gRPC, at a replica and a relay, and with a pause.

## Why no server can see past a proxy

A client makes two Lock calls with one lease, X and Y, through a proxy. Y returns, and the client unlocks. Then X reaches the proxy, and so the server. Take two runs.

1. The client sent X first, gave it up, and sent Y on another connection. X and its cancellation were held up between the client and the proxy. X should have no effect.
2. The client sent X after its Unlock, to take the lock again, as any loop does. X must get the lock.

A request has only a name and a lease, and gRPC's timeout is relative, so X has the same bytes in both. The proxy answers PINGs, opens windows and acknowledges segments by itself, and etcd's API has no message by which a client confirms an answer.
So until the cancellation comes, the server sees the same in both runs, and the network may hold that back for longer than any wait. The second run needs an answer after a finite time. The first then gets the same one.

That is not a wrong answer. X ended for its caller with an unknown outcome, and such a write may take effect later, as a held-up Put does here and on etcd.

None of these was built, since each fails one of the runs:

| Attempt | Why it fails |
|---|---|
| Refuse a Lock whose key was unlocked lately | It fails the second run, which is the usual use of a session. |
| Wait some time for a cancellation | It rests on a clock, slows every call behind a proxy, and only moves the moment. |
| Withdraw if the cancellation comes after the answer | The stream has ended by then, so a proxy has nothing to pass it on to. |
| Wait for the lease's next renewal, as an echo from end to end | It may come by another connection, or another process, and so shows nothing about X. |
| A header with the request's age or identity | No client of etcd sends one. A client that can be changed can as well revoke the lease, after which X fails with "requested lease not found". |

**An independent check of this proof** (model-labelled, by reading) finds it sound for a proxy that ends HTTP/2 and adds nothing to a request. One that only passes bytes on is no such case, since the client itself answers the PING.
