# B1081 and B1087: a replica called a token invalid while it was in use elsewhere

**Found by** an independent test of permissions.

**How it showed.** A simple token was in constant use at one replica. Another was cut off for longer than `--auth-token-ttl`, and refused it for good, 150 times. So did one that had just been resumed from a pause.

**Cause.** [B203](b203-expiry-without-quorum.md) made an expiry final without a quorum, when it rested on the clock alone. Since then it has come to rest on [the other replicas' uses](../tokens-in-use.md) too.

**Fix.** The table of uses knows when it was last in touch with a majority of the voters. Their questions show that, so no message is new. After a second's silence a member must be heard for half a second,
since what comes first may be old. A token that was still alive at that time is in doubt: it is refused on every way in, but with `Unavailable`. Its entry is kept until its expiry is certain.

Accepting such a token for serializable reads would have needed no refusal, but an unused token would then outlive its time for as long as an outage lasts.

**B1087.** etcd's Go client does not log in again after `Unavailable`, and a server cannot tell whether it has a password. So one that was cut off still told it that its token was invalid.
But that client also logs in after "revision of auth store is old", which is true, and says nothing of the token. A serializable read is now bounced twice, in case another endpoint knows the token, and then gets that answer.
Clients before 3.6 get the old one. They have no `Config.Token`, and their versions do not show which of them know the other.

**Cost.** Any other client whose simple token expires during a loss of quorum is not told so until the quorum is back. It can still log in.
A token that is used only at a minority which is cut off expires at the rest, as before.

**Test.** `steadyhand.TestACutOffReplicaDoesNotCallATokenInUseInvalid`, which fails without either fix, and `uses.TestAnExpiryIsCertainOnlyOnceAMajorityHasBeenInTouchSince`.

**An independent attempt to break it** found that Steadyhand's client, with a password, went on repeating a read whose token was in doubt, until its deadline. It now logs in again,
and `steadyhand.TestANativeClientLogsInAgainWithoutAQuorum` fails otherwise. An older client's first such call still times out.
