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
