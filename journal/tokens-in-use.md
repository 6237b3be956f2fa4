# A token that is in use does not expire

**Problem.** A client that cannot log in again (a fixed token, or Node's streams) lost its leases and watches when its server stopped, once its token was five minutes old.
Three tests were expected to fail for it: [B257](bugs/b257-fixed-token-loses-leases.md), [B259](bugs/b259-blip-ends-fixed-token.md) and [B286](bugs/b286-node-token-expiry.md).
The next server has only the token to go by, so the cluster itself must know that it has been in use.

| Option | Why not |
|---|---|
| Tokens last until revoked | An unused token should still expire. |
| Each server counts its own uses, as etcd's members do | The server that a client moves to has seen none. |
| Uses go in the log | They would outlast a full stop, but need a quorum, and an outage would expire every token. It also adds to the stored format. |
| Push each use to the peers | A lost message or a restart needs a second mechanism. |
| **Each replica asks its peers what is new** | Chosen. The asker keeps the cursor, so loss and restarts are the ordinary case. |

Only the last was built. A busy token changes a table four times in its life, so 40,000 make about 530 changes a second by default. A relay's receipts, which it renewed already, say that its streams are open.

**What it broke.** A relay used to refuse an old token by its own clock, and now cannot. A write's refusal must wait for every copy, a slow replica's too, so the relay sends a read ahead of a write whose token may have expired.
Since etcd's client now never logs in again, that would have doubled every write. The notice therefore gives the token's life, and the relay checks once in that time.

**Receipts stay.** The plan was to delete them. But a JWT's `exp` is its signer's promise, so a use must not move it, and a stream through a relay must still outlive it with no more rights than it had. That is what a receipt is.
The tests of what an expired token may not do now use JWTs.

**Cost.** A stolen simple token lasts for as long as its thief uses it, as in etcd.

## The exact rules

[The manual](../docs/security.md#when-a-token-expires) has what a user sees of tokens and receipts. These are the rules behind it, at cluster version 4.

**Tokens** are sealed with a key derived from the user's password hash, and from when it was set, with the name of the cluster's history, and from cluster version 4 with a random secret that only the replicas hold. They work on every replica, survive restarts, and cost no write. All of a

Replicas keep the uses in memory, for a million tokens at most, and ask each other for them ten times a second. One that restarts learns 4,096 in each round trip, and until then refuses a token that is older than the flag.
One that is out of touch with a majority cannot tell whether a token has been used since, and answers `Unavailable` once it might have expired. While it is cut off, it tells etcd's Go client "revision of auth store is old", so that it logs in again. Clients before 3.6 are told that the token is invalid.
If all stop at once, such a token is lost, unless a relay or Steadyhand's client has a receipt for it. New calls with it are then refused until that is next renewed, in about 10 s.

A stream of watches or of lease renewals, and a call of Lock, Campaign, Observe or RangeStream, outlive their token through a relay as they do at a replica. For that a replica gives a *receipt* to whoever shows it
a token that has not expired. With a receipt, an expired JWT can carry on the one thing that the receipt named while the JWT was valid: watch one range, wait at its own key, put that back after a missed turn or give it up, observe one line, read at one past revision, or renew leases.
Steadyhand's client keeps one too, if it has a `Config.Token` and has watched or kept a lease alive, and for each open watch or `GetStream` with a JWT that it cannot replace. Through a relay, its streams outlive a JWT while their connection lasts, or is made again within a minute. A relay hands its receipts on to other relays, whose streams can then move.
A receipt lapses a minute after its token expires, unless its holder renews it with a replica at least once a minute; once it has lapsed, only a new login helps. A relay renews those that its
streams and waits need, so they end if it reaches no serving replica for about a minute after their token has expired. A simple token lasts as long as its receipts do. No receipt for a JWT lasts beyond **24 hours after that has expired**. A relay then ends
the streams and waits that need one, and a client with a password logs in and resumes its watches and renewals.

A user without a password gets [receipts](../docs/security.md#relays) only if root has one. A relay shares watches only among clients with the very same token, which is rarer with JWTs.

- A simple token is [kept alive](../docs/security.md#when-a-token-expires) at every replica by a use at any, where etcd's members each count their own. A stream outlives the token that opened it, unless that is revoked.
  With an expired JWT, a replica or relay that has itself ended a stream of etcd's Go client, as when it is cut off, takes one in its place for a minute, on the same connection, for the first 16,384 ranges that the connection watched. Any other new stream of that client needs a valid token, as after its replica has stopped or sent it away.
