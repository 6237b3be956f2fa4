# B144: a removed member gives a void token for the right password

**Found by** an independent test of the fix for [B112](b112-login-without-reason.md), which brought back this part of [B92](b92-outdated-logins.md).

**How it showed.** A removed member stayed up, among the endpoints of etcd's Go client. Then the password was set again to the same text, or users were turned off and on.
With three endpoints, 20 of 40 watches (12 of 40 for the second trigger) ended for good with "invalid auth token". With two, 21 of 40 puts failed too.
None did without the trigger, or just before B112's fix. The code from before B92's fix had the bug as well.

**Cause.** The removed member checks the password against its frozen users and signs with its old key, and `answerError` passes that token on.
The client logs in before each stream, at whichever endpoint is next, and takes a healthy member's refusal of the watch as final.

**Fix.** None: the bug is open, as there was no time to test one. Sending every login elsewhere would bring B112 back. The tester suggests passing logins on to a member that serves,
which has not been tried. Until then, stop a removed member, or take it out of the clients' endpoints.

**Cost.** None, as nothing has changed.

**Test.** `etcdapi.TestARemovedMemberGivesNoTokenOfItsOwn` is expected to fail. It is the check that B112's fix took out of `TestOutdatedUsersDecideNoLogin`: a replica out of service
sends even a good login elsewhere. The case that replaced it requires the opposite, so a fix that passes logins on must give both tests a member that serves.
