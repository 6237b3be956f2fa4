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
