# B2450: one slow replica put off the expiry of every lease

**Found by** an independent test of the core, with a gauge of how late abandoned leases end.

**How it showed.** One follower of five had a full disk, and was paused or cut off for 2.3 s at a time. Some workers renewed there. Abandoned leases of other clients, at healthy replicas, ended over 2.5 s late. There was no relay.

**Cause.** A replica that is behind forwards calls through a relay inside itself, and its peers trust that connection as a relay's. So the time that a renewal had waited in the slow replica
became a wait in a trusted relay, which counts as a healthy replica's own. That went round the rule that a slow minority cannot delay expiry.

**Fix.** A server ignores the wait that a member's forwarder reports. To count it while that member is healthy and in step would add nothing, since such a member reports its own frontend's wait, and hardly forwards.

**Cost.** A renewal that a slow replica holds up is not waited for, even if it is then forwarded. That is what promise 6 says.

**Test.** `native.TestAWaitAtAReplicaThatForwardsIsNoWaitInARelay`, which failed without the fix.
