# B1081 and B1087: a replica called a token invalid while it was in use elsewhere

**Found by** an independent test of permissions.

**How it showed.** A simple token was in constant use at one replica. Another was cut off for longer than `--auth-token-ttl`, and refused it for good, 150 times. So did one that had just been resumed from a pause.

**Cause.** [B203](b203-expiry-without-quorum.md) made an expiry final without a quorum, when it rested on the clock alone. Since then it has come to rest on [the other replicas' uses](../tokens-in-use.md) too.

**Fix.** The table of uses knows when it was last in touch with a majority of the voters. Their questions show that, so no message is new. After a second's silence a member must be heard for half a second,
since what comes first may be old. A token that was still alive at that time is in doubt: it is refused on every way in, but with `Unavailable`. Its entry is kept until its expiry is certain.

Accepting such a token for serializable reads would have needed no refusal, but an unused token would then outlive its time for as long as an outage lasts.

**Still open, as B1087.** etcd's Go client logs in again only if its token is called invalid, so `Unavailable` would bring back B203. A server cannot tell whether that client has a password.
One that is cut off therefore still gives it the old answer. It sends such clients away, so this takes one that has no other endpoint, or `--keep-stock-clients`.

**Cost.** Any other client whose simple token expires during a loss of quorum is not told so until the quorum is back. It can still log in.
A token that is used only at a minority which is cut off expires at the rest, as before.

**Test.** `steadyhand.TestACutOffReplicaDoesNotCallATokenInUseInvalid`, whose last step is expected to fail, and `uses.TestAnExpiryIsCertainOnlyOnceAMajorityHasBeenInTouchSince`.

**An independent attempt to break it** found that Steadyhand's client, with a password, went on repeating a read whose token was in doubt, until its deadline. It now logs in again,
and `steadyhand.TestANativeClientLogsInAgainWithoutAQuorum` fails otherwise. An older client's first such call still times out.
