# B2490: expiry did not wait for renewals at a standby

**Found by** reading the code, in an independent test of the core. A simulated cluster then showed it.

**How it showed.** A trusted relay's renewals had waited 2 s when they reached a healthy standby. Leases ended on time all the same, where they end 2 s later if those renewals go to a voter.

**Cause.** The leader took the waits of voters alone. But a standby serves every call, and clients and relays find it by themselves.

**Fix.** Any replica counts while it is not slow and keeps up with the log. The majority is still one of voters.

**Cost.** A healthy standby's queue can put off expiry by up to 5 s, as a voter's can. Unread input still counts only at voters, as promise 6 says.

**Test.** `sim.TestExpiryWaitsForRenewalsOnTheirWayToAStandbyUnlessItIsSlow`, which failed without the fix.
