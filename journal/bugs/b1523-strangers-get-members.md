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
