# B2454: a dead relay held up a lock for 3 s for each user who waited there

**Who found it.** An independent test of the core.

**How it showed.** Ten users waited for a lock at a relay, which was killed. The lock was then idle for 31 s, against 5.9 s with one user.

**Cause.** After one missed turn, a server's other keys get only 200 ms. But a server was known by the session of its write, and a relay lends each user another.

**Fix.** All of a relay's sessions share their first 20 bits, and the leader's suspicion goes by those. It is not replicated, so it needs no cluster version. The same case is now idle for 5.8 s.

**What was not chosen.** The service could have named its server in a further comparison, but older replicas check the exact form of its steps. Numbering the users, as a relay does for renewals, needs a table that grows with every credential.

**Cost.** A relay's users now differ in 43 bits and not 63. Among 10,000 users at one relay, the odds that two share a session are six in a million.

**Test.** `wholenode.TestADeadRelayHoldsUpALineOnlyOnce`, which also runs at a prefix's quota, in a full store and under a rate.
