# B2331: a user with no role could stop the cluster through the audit log

**Who found it.** An independent test of tenants.

**How it showed.** Requests to add a member with 5,000 URLs each took the auditor about 1 ms, on the goroutine that reads all native connections, and another team's leases expired.
And transactions with a request ID that was too old each got a line of 600 KB, with no limit, until the disks were full and writes stopped.

**Cause.** The auditor described a call before anything had judged it. And it told callers without permission by the call's *outcome*, but the store refuses a stale identity before it looks at permissions.

**Fix.** The auditor now judges in the order of the replica: size, caller, rights.

- A request beyond the limits on size and fields is not decoded.
- A write's keys are listed only if its caller may write them. Otherwise its line names the first key.
- Whatever a caller had no right to do counts against the limit on denials, however it ended. So does a revoke or an administrative call that did not run, unless it is root's.

The auditor's copy of the users can be a moment old. So a write that *ran* is always described in full, when it is answered.

**Cost.** An audited write has its permission checked once more. An administrative request is parsed once more.

**What remains.** A user who may write under an audited prefix can fill the audit log with real writes, as fast as its rate allows.

**Test.** `audit.TestACallerWithoutTheRightCostsTheAuditorLittleHoweverItsCallEnds`.
