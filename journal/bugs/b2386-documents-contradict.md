# B2386: the documents contradicted each other

**Who found it.** An independent listing of every promise of 0.6.0, which found 18 pairs.

**Cause.** A limit was stated where its mechanism is described, and the promise elsewhere stayed absolute. SECURITY.md had not followed the audit log, the console's password or encryption.
And the README said that no open bug loses a write or answers wrongly, which held only because several were called limits.

**Fix.** The README has a section on known issues, and SECURITY.md is rewritten. The absolute statements now name their exception, or link to it. None of those exceptions is new.

**Not yet mended.**

- The page on other languages says both that a cut-off replica passes the health check, and that any server fails it while it cannot answer calls.
- 0.6.0's changelog gives the largest response as a quarter of the budget, which is so only for small budgets. It also says that full links no longer change the leader, where the page on slowness allows three changes.
- The Go client is said to report "too many requests" at a call's deadline in one place, and near it in another.
