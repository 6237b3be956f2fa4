# B2332: any user could make the audit log say "ok" for what never ran

**Who found it.** An independent test of tenants.

**How it showed.** A user with no role granted a lease, and sent other commands under the same identity. The log said `ok` for a grant of the root role, and for a delete of 40 keys, where 40 was the lease's ID.

**Cause.** A command whose identity has run is answered with the kept result, whatever its body. The auditor took that for the command's own.

**Fix.** An answer now says which logged command it is the result of, or that it was kept from before. If that is not provably this request, the line is marked `repeated`.
If its sender had no right to make the request, the outcome is `unknown`, and the line counts as a denial.

The store could have refused a different body under the same identity. That needs a digest for each kept result, and would refuse honest retries of a command with a password, whose hash differs each time.

**Cost.** None without an audit log: the answer carries a pointer, and only the auditor compares. A retried revoke of an ordinary user now has a second line with `unknown`, beside the first's `ok`.

**Tests.** `audit.TestAnotherRequestsResultIsNotLoggedAsThisOnesSuccess` and `steadyhand.TestTheAuditLogNamesAnArchiverAndMarksAKeptResult`.
