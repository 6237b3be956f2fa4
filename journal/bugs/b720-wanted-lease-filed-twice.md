# B720: reprieving a wanted lease ended a live one

**Found by** reading [B56](b56-leases-delay-expiry.md#a-lock-is-a-lease-that-somebody-asks-about)'s fix, which caused it, in an [independent check](../fleet-check.md).

**How it showed.** A tick names a lease as wanted, and names the relay that last renewed it as silent. Half a second later, a store that had not sifted its leases meanwhile ended another lease, which had 997 s left. One that had sifted kept it, so the two diverged.
A replica sifts only in its spare time, so the first is one that replays its log, or is busy with the very crowd that makes a lease wanted.

**Cause.** `Reprieve` files the lease again, since `Expiring` has taken it out of the queue. `ExpiringOf` had not, so it was filed twice. In the queue that is harmless, but a bucket of the wheel kept a second copy of its slot.
When that was sifted, the queue got a lease that no longer existed, and ending it removed whichever lease had slot 0.

**Fix.** `ExpiringOf` takes each lease out before it yields it, as `Expiring` does.

**Test.** `store.TestReprievingAWantedLeaseHarmsNoOther` and `lease.TestHowWantedAndReprievedLeasesAreFiledChangesNoOutcome`, which fail without the fix.
