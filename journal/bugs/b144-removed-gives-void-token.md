# B144: a removed member gave a void token for the right password

**Found by** an independent test of the fix for [B112](b112-login-without-reason.md), which brought back this part of [B92](b92-outdated-logins.md).

**How it showed.** A removed member stayed up, among the endpoints of etcd's Go client. Then the password was set again to the same text, or users were turned off and on.
With three endpoints, 20 of 40 watches ended for good with "invalid auth token". With two, 21 of 40 puts failed too.

**Cause.** The removed member signs with its old key. The client logs in before each stream, at whichever endpoint is next, and takes a healthy member's refusal of the watch as final.
After a refused put it logs in again, but with two endpoints always at the same one.

**Fix.** A replica that is out of service answers a login over gRPC or JSON with its reason, and no token. etcd's Go client is the exception, since `etcdctl` exits at a failed login, with no row
for the healthy members either (B112). It still gets a token, which is marked as unconfirmed, as is any that no quorum has confirmed ([B194](b194-new-token-at-laggard.md)). If such a token proves void, a watch stream ends with
`Unavailable`, and the client logs in again. The fix for [B145](b145-watch-in-step.md) sees to it that the login then goes elsewhere. What that left is [B204](b204-void-token-remains.md).

Two simpler ways were set aside. Closing the client port, as etcd's exit does, would bring B112 back, and a removed member would no longer say why to etcd's tools.
Passing logins on needs a client certificate that a replica lacks, and would send passwords to addresses that may have been given to others.

**Cost.** That client may still be handed a void token, and then spends another login. Other clients get none at a replica that is out of service. One that is only cut off still gives them tokens,
for the last backup, and those can be void too. A marked token ends in `~`, which earlier versions refuse.

**Test.** `steadyhand.TestARemovedMembersVoidTokenFailsNoCall` and `etcdapi.TestARemovedMemberGivesNoTokenOfItsOwn`, which fail without the two fixes. The latter now requires the reason, in place of the
error that sends a client elsewhere; both are `Unavailable`. The case of `TestOutdatedUsersDecideNoLogin` that required a token of such a replica has become
`TestEtcdsClientLogsInToHearWhyAReplicaDoesNotServe`, with the client that needs one.
