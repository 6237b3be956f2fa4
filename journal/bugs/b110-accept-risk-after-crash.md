# B110: after a crash, accept-risk went by the users from just before it

**Found by** an independent test of the fix for [B1](b01-empty-replica-root.md).

**How it showed.** An administrator was deleted, or authentication turned on, and all members were killed at once. Two came back, and the deleted user, or a stranger,
could accept the risk. With 200 ms between the deletion and the crash it did not show.

**Cause.** The change is in the log, but beyond the commit index on disk, so it is not applied at the start.

**Fix.** While a majority is present that cannot elect a leader, a replica judges logins and operators by the users at the *end of its log*, which are those that the cluster
would go on with. `Store.AuthAfter` works them out, and changes nothing. Reports carry their hash, and the member with the best log is the judge. A candidate also ignores
an acceptance at a member whose users are older than its own, so there is no moment at which that one could slip through.

**Cost.** In that state a change of users counts although it was never answered. Root did ask for it, and it takes effect if the cluster goes on with that log. No format changes.

**Test.** `replica.TestAUserDeletedJustBeforeACrashCannotAcceptRisk`, `TestAChangeOfUsersThatOneLogHasJudgesTheRiskEverywhere` and
`TestAuthEnabledJustBeforeACrashKeepsStrangersFromAcceptingRisk`, which fail without the fix. `TestADeniedChangeInTheLogMakesNobodyRoot` guards the fix itself.
