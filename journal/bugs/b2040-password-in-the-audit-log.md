# B2040: a slip on the command line put root's password in the audit log

**How it showed.** `quota set` and `quota remove` take `--user` both for the login and for the user whose quota it is. With one left out, as in `steadyhand quota set --user root:PASSWORD --rate 500`,
the login was sent as that user's name. The call was denied, and its line had `"user":"root:PASSWORD"`. The manual says that passwords are not logged. [A check](../check-of-the-fourth-version.md) found it by trying that slip. No release had it.

**Cause.** Only a failed login hid a name that no user has. `UserGrantRole`, `UserDelete` and the like logged theirs too, and `etcdctl user add NAME:PASSWORD` teaches that form. The error of `quota remove` also quoted the name.

**Fix.** Unless a call succeeded or such a user exists, its line has the name only up to the first colon. If the call failed, the error is then only its code.
The command line could have refused a colon, but names from certificates have them, as in `system:node`, and that would not cover other clients.

**Test.** `steadyhand.TestTheAuditLogHasNoPasswordThatWasGivenForAName`.
