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
