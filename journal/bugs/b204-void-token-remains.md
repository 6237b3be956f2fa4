# B204: a void token still failed KeepAliveOnce, and stalled watches

**Found by** an independent test of the fix for [B144](b144-removed-gives-void-token.md), of which this was left.

**How it showed.** A member was cut off or removed, and the password was set again to the same text. A quarter or more of the calls of KeepAliveOnce failed with "invalid auth token".
Beside a cut-off member or two removed ones, new watches got no creation and no error in 15 s.

**Cause.** Only a watch stream sent the client back to log in when its token proved void. And either every login or every stream could reach the member that could not serve.

**Fix.** A stream of renewals with an unconfirmed token that proves void ends with `Unavailable` too. The rest is the fix for [B201](b201-renewals-in-step.md). No call failed in those runs afterwards.

**Cost.** See B201.

**Test.** `etcdapi.TestARenewalFailsForItsTokenOnlyIfAQuorumConfirmedTheLogin` and `etcdapi.TestAReplicaThatCannotServeTakesNoTwoLoginsInARow`, which fail without the fix.
