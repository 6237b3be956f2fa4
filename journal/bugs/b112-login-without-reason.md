# B112: with passwords, a replica out of service gave etcd's clients no reason

**Found by** an independent test of the fix for [B92](b92-outdated-logins.md), which caused it.

**How it showed.** With a removed member among the endpoints, `etcdctl endpoint status` printed no row at all. With no leader, a watch that required one stayed silent.

**Cause.** Such a replica sent every login elsewhere. etcd's client logs in before each stream and each endpoint's status, so it never reached the call that says why.

**Fix.** It gives etcd's Go client a token for a password that it knows, and sends elsewhere only the logins that it would refuse.

**Cost.** A removed member gives a token for a password that has since been changed, as it cannot know of that. No replica that serves takes the token, and the removed one answers nothing but why it is out of service.
The fix also brought back a part of B92, since mended as [B144](b144-removed-gives-void-token.md): the right password could get a void token too, which ended watches and failed puts at healthy members.

**Test.** `etcdapi.TestOutdatedUsersDecideNoLogin`. Its case that required a good login to be sent elsewhere now requires the token.
An independent check judged that this made the test weaker, since the old case guarded against B144. `etcdapi.TestARemovedMemberGivesNoTokenOfItsOwn` puts that check back, and B144 says where the case is now.
