# B441: a late copy of a renewal counted again after another sender's

**How it showed.** One client renews a lease, another does, and it is abandoned. A hedge of the first renewal arrives 4 s later, and the lease lasts 4 s longer. So does a new lease with the same ID.
Sessions had prevented that, until [renewals became sets](../lease-sets.md). No lease ended early.

**Cause.** A lease kept only its latest stamp. A renewal that had to run as a command left none.

**Fix.** The table remembers the last 32,768 to 65,536 stamps that leases have lost, in two generations. A renewal by the same sender never looks at them. A command leaves a stamp too.

**Not chosen.** Refusing a renewal that was made before the lease last changed its sender would be exact, with no limit. But it would also refuse first copies, and clients do not send a hedged call again with a later date.
Failing a renewal that is on time is worse than counting one twice. Keeping former senders with each lease would take memory in proportion to the fleet.

**Limit.** A copy that outlasts that many changes of sender counts once more, as any late renewal does in etcd.

**Test.** `sim.TestALateCopyOfARenewalIsKnownWhateverCameBetween`, whose two cases fail without the fix.
