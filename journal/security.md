# Security without a new wait

Clients hedge and move, a relay mixes many of them on one connection, and a native connection has no goroutine. Authentication and TLS had
to keep all three true. Only the choices were measured; the options turned down were reasoned about, and not built.

## Where a credential is checked

| Option | Against it |
|---|---|
| Once for each connection | a relay cannot use it, and a revocation needs a second mechanism |
| At the door, logging the user's number | a door that lags refuses a new user, or takes a revoked token |
| **In the store, with the token in the command** | 34 more bytes in each logged command, and every replica checks it |

The last has no window in which replicas disagree. A token's HMAC and one range check take 350 to 500 ns on a busy machine, and allocate nothing
(`auth.BenchmarkCheck`). With authentication off a command carries no more bytes.

## Tokens

etcd's simple tokens are logged, one write for each login, and kept in a table. Ours are sealed with a key derived from the user's salted
password hash, so there is nothing to log, to replicate or to import, and a new password revokes them. It also lets root log in without a
quorum, which `accept-risk` needs. The price is a fixed expiry, where etcd's slides. That made every client run bcrypt every five minutes, so a
replica remembers which passwords were right, and the Go client renews its token in the background.

Expiry is checked where a call enters, by the wall clock, and revocation in the store. So the store needs no clock, and a stream can outlive its token.

## Sessions

Mixing the user's number into the session's would have kept users apart for free. But a write retried across `auth enable` would then have run
twice, once as nobody and once as its user. So a session has an owner, in three bytes that were padding, and the first user claims it. Two things were
missed at first. A relay lent one session to all its stock clients, which only one user could have used. And the clients of a user deleted and made
again would have been locked out of their own sessions.

## TLS on the poller

`crypto/tls` wants a blocking socket, but its reads survive a timeout, even within a record. `api/tlsconn` uses that to make it a codec: the poller
hands it bytes and the flusher takes sealed ones, so a TLS connection at rest still has no goroutine, and a caller still sends its own command.
Kernel TLS would have needed the session's keys, which Go does not give out.

## What it cost

[single-loop-performance.md](single-loop-performance.md#tls-and-authentication) has the figures: about 0.4 ms and a fifth more CPU. The secure run's p99 over the whole run was
far worse, from two stalls of about 300 ms. In both runs the log shows a replica judged slow, by 30 to 70 ms, just as it ends a checkpoint; in the secure run that once
fell on the leader, and deposed it. The last chunk holds every session and is written in one step. The owners add a pass to it: for 80,000 sessions, 2.8 MB
against 2.0, and times between 3 and 47 ms either way, too noisy to tell apart. It has not been sliced.

A second secure run collapsed in the load generator, on a crowded machine, before any fault. Whether TLS brought that on is open: sealing runs on
the caller's stack, which the client otherwise keeps shallow, and each new connection costs a handshake. Neither was measured.

Two small runs checked only answers, with `--secure` at 1,000 and 2,000 commands a second: `replace-member` failed no command, and two minutes of `random`
(seed 11, `f8ae6d7`) had no violation, crash or lost lease. The simulator came later, and [found four bugs](simulator.md#with-authentication-on).

## The comparison with etcd

Random calls by five kinds of caller (`conformance/differential/auth_test.go`) found one difference: etcd can list a permission twice. The first
version of that test had authentication off for most of its steps, which its own count of refusals caught.

## The exact rules

These are the edge cases behind [the manual](../docs/security.md), at cluster version 4.

A process's own certificates, its CA bundle and its lists are loaded apart: one that is unusable keeps its last good value, holds back no other, and the log says why. A file with a broken PEM block is unusable, and so is one with text after its last revocation list.
An authority's list stays in force until it has another, or the replica restarts. One from a CA with the same name and another key does not replace it, and each binds all certificates issued under that name, so such CAs must not share serial numbers.

Only a user is told the members' names and URLs. Anyone else sees their IDs, in the metrics' labels and in the reason why a replica waits, and the cluster's ID and revision, as on etcd.
The console and the metrics know a user by a certificate, a token, or HTTP's basic authentication. A relay learns the members with the first call of a user, or at once if `--relay-cert-cn` or `--relay-networks` names it.
Its `status --last-minute` names them only to a user. A replica whose disk is empty, or that stopped before it had stored `auth enable`, withholds nothing until it has learnt that authentication is on.

A replica that lags catches up before it denies a user anything, or else answers `Unavailable`. A watch stream that loses its right ends; the client resumes it, and is told why it cannot.
A replica that is [behind](../docs/etcd.md#when-a-replica-is-behind) passes each credential on over a peer connection, and the replica that answers checks it. Only members can make such a connection.
A backup's caller is checked with every chunk, against the state that the chunk comes from, so a backup ends with its right too.
One write needs no credential: a Lock or Campaign that fails deletes its own key by a secret that it logged with that key, if nobody has written it since.

A password is not checked once its sender has hung up.
Without a quorum a replica logs users in by its own state, so that root can still `accept-risk`, or take a last backup. Over gRPC and JSON it does so only
while it serves, and sends elsewhere whatever those users would deny. While a majority is present and waits, that state includes the changes of users at the end of its log,
which may have been answered just before a crash. It refuses `accept-risk` while a member that it hears has
newer users, and names that one, which may be a learner. An acceptance ends if such a member appears. One whose disk is empty takes nobody for root until it has heard a majority, and none of them has authentication on.

A relay refuses every certificate that any of its replicas has revoked, beside those in its own `--client-crl-file`. It fetches a replica's lists before it uses that replica, and about a second after they change.
They bind until that replica has others, or the relay restarts. Which CAs a relay trusts is its own setting, so take a CA out of its bundle too.

When a relay merges the watches of several users, the replica still holds each one's credential, and checks them all after any change of users or roles, before it sends another event.
The stream of a user who has lost access ends, and the others go on.

Over gRPC and JSON, a request has a minute to arrive and 16 KiB for its headers, and a JSON message may have 65,536 values. A header that
RFC 9113 calls malformed ends its call. With authentication on, callers without a valid credential have enough on each new connection to log in, but beyond that
are read at about 2.5 MB a second between them. A panic in a call's handler is logged, and ends that call with `Internal`.

A connection has ten seconds for its handshake, and handshakes get half of the processors at most, or two. One address never has them all. Users and roles may take 16 MiB.

- While a cluster has over 50,000 sessions, it opens none for a certificate that names no user. Its writes then end with an unknown outcome, and not
  "permission denied", since another copy could run if the user were added meanwhile. Its reads are denied as usual.
