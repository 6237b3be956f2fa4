# B1523: callers without a credential were told the members, and which users exist

**Found by** asking each port what it would tell a caller with no credential, with authentication on.

**How it showed.** MemberList and `status` withheld the members, but the first notice on a native connection had their names and client URLs. `/metrics` had the names, and the console the addresses too.
A wrong login took 70 ms for a real user, and 2 ms otherwise. Reading the code found two more: the reason why a replica waits names other members, in notices, probes and errors,
and a user without a password has an error of its own.

**Fix.**

- A connection is sent the members once it has logged in or shown a valid credential, ahead of that answer. Whenever they change, the credential is checked again.
  No frame is new, and a notice could always lack the members, so older clients and relays find them as before.
- The reason for a wait has IDs in place of names and URLs, except for a user's `status` and in the log. A relay passes a notice's reason on to anyone, so notices always have the IDs.
- The metrics label members by ID for a stranger, and the console answers 401. Both take a password by basic authentication, which is checked against the replica's own users,
  so that a replica whose loop is stuck can still be scraped.
- A login without a hash to check runs bcrypt on a decoy, through the same queue and with the same rest afterwards, since the wait for a processor would tell as much as the work.

**Options.** Sending strangers the members without names and URLs would keep the count, but an older client takes such a list to mean that the members which it had found are gone.
Refusing a stranger's scrape would blind every existing Prometheus at the upgrade, whereas IDs keep the alerts working.
A fixed delay for failed logins would need a guess at bcrypt's time under load.

Nine wrong logins each now had medians of 62 ms for a real user and 64 ms for none, on a busy machine. etcd 3.7.4 had 67 and 2.

**What remains.** AuthStatus still has the cluster's ID and revision: so has etcd's, clients need it before they can log in, and it names no member.
A user whose hash has another cost than root's can be told by the time. A client that has yet to log in does not know which of its silent endpoints are members, so its first choice of a cluster can take a second longer, and it chooses none if an endpoint leads to another.

**Tests.** `steadyhand.TestOnlyAUserIsToldTheMembers`, `steadyhand.TestAClientAndARelayFindTheOtherMembersByAUsersCredential`, `login.TestALoginOfNoUserTakesTheSameStepsAsAWrongPassword`
and `service.TestAStrangerIsToldWhyAReplicaWaitsButNotTheNames`. `differential.TestAuth` now reads etcd's error for a user without a password as the usual one.

## An independent attempt to break it

A real cluster and a relay were given unusual names and keys. The metrics, probes, console, `status`, `status --last-minute` and `top` of a replica and of the relay were searched for them, as a stranger, with and without a quorum.
A user without roles was shown no key by the console or those commands.

**B1710: a relay's `status --last-minute` named the members to anyone,** as those that a call had waited for. The seconds were withheld only together with a list of members, and a relay's status has none.
A stranger now gets them without the names, and the command logs in for those if it has a user. Refusing the stranger, as a replica does, would also have refused a user with a certificate that the relay had yet to see accepted.
`steadyhand.TestARelaysLastMinuteNamesMembersOnlyToAUser` fails without the fix.

Two costs were found by reading, and are now upgrade steps. A relay with one endpoint knows no other until a user has called. And during a roll, a stranger's scrapes have each member under both its name and its ID, so the alerts count it twice.
