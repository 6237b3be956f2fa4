# B2333: the archive's service had no guard, and the audit log had two blind spots

**Who found it.** Independent tests of tenants, and of a newcomer's first week.

**How it showed.**

1. The archiver's stream, which has every value, was logged with no user or address, and only when it ended. A denied report was not logged, and neither was held to its user's rate.
2. After a full disk and a restart, the `Gap` began at the stop, and so hid about 280 lost lines.
3. `--audit-prefix=/a/,/b/` audited nothing, although the same text in the variable or the file is two prefixes.

**Causes.** Guards were listed by service, and a service that was not listed had none. The gap began at the file's time of modification, which a failed write sets too. And the flag did not split at commas.

**Fix.** The list is now of the services that need *no* guard, since the store checks their commands. Any other is for root. An archiver's line is written when its stream is admitted.
A gap begins at the last whole line in the file, or where that line's own gap began. The flag splits at commas. No line is lost by that, since a prefix with a comma is covered by its part before it.

**Cost.** An archiver's report and stream each take a read of the users from a quorum. A prefix that has a comma now logs more than it names.

**Tests.** `etcdapi.TestEveryMethodAsksTheBackendBeforeItServesAnyone` calls every registered method, so it fails for any new one without a guard.
The others are `steadyhand.TestTheAuditLogNamesAnArchiverAndMarksAKeptResult` and `audit.TestTheGapAfterARestartBeginsAtTheLastWholeLine`.
