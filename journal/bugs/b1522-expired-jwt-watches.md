# B1522: an expired JWT opened watches of new keys

**Found by** comparing the manual's assumptions with etcd's source, which checks the token at each creation of a watch.

**How it showed.** A client kept one watch open past its JWT's expiry. `Get` was then refused, but a new watch on the same stream returned another key, written after the expiry.

**Cause.** A stream's credential was judged for expiry once, when the stream began. There were four ways in: a gRPC stream, a JSON stream, a native stream that was already open,
and a receipt, which opened any watch for 24 hours. Simple tokens are not concerned, since an open stream keeps one alive.

**Fix.** Each creation checks the expiry.

- Over gRPC and JSON the server refuses it. A stream that [takes the place](b259-blip-ends-fixed-token.md) of one that the server ended may ask for the ranges that the place has watched.
- A receipt for a JWT's watch names its range (`api.ScopeOfWatch`). Relays and the Go client keep one for each range, and the replica checks the one in the frame that creates the watch.
  A wait for a lock watches keys that it cannot know in advance, so it also keeps the receipt of its line, which serves for the keys under `NAME/`.
- A relay does not check a native client's ranges. It can only show the receipts that it has, and the replica refuses the rest.

**Options for the refusal.** Clients match the answers to creations by order, and none may come between fragments, so the front cannot send the refusal itself.
`RequestAs` with a bad token would do at a replica, but neither a forwarded stream nor a relay's has it. A mark in an unknown field is lost when a relay rebuilds the request, and the watch would then be *granted*.
So the request is replaced by one for an empty range with a reserved key. It crosses every layer unchanged, and a program that does not know the key still refuses it.

**Options for the receipts.** Replicas could tell each other which ranges a token has watched, as they do with uses. Older relays and clients would then need no change, but that memory is lost when a sole replica restarts, which a receipt survives.
Trusting a request's "resumed" mark was rejected too, since anyone can set it. So receipts name ranges from cluster version 4 on, and relays must be upgraded before the finalize.

**Not done.** Ending the stream in place of the refusal would make etcd's Go client log in again, and so spare programs with a password an error that etcd gives them too.
But a server cannot tell such a client from one with a fixed token, which could lose the watches that it has.

**What it does not prevent.** Whoever holds a JWT while it is valid can watch all that its user may read, and keep that open. So it is on etcd.

**Cost.** With JWTs, a relay sends one more frame for each range, and after the expiry one every 10 s. Its receipt, about twice the token's size, is not charged to the client's share of the watches.

**Tests.** `relay.TestAnExpiredJWTResumesItsWatchesAndBeginsNoOther`, `relay.TestAJSONStreamBeginsNoWatchOnceItsJWTHasExpired` and `native.TestAnExpiredJWTWatchesOnlyTheRangeOfItsReceipt`.
`relay.TestTheLeaseOfThisModulesClientOutlivesAFixedJWT` used to require that a new watch is granted after the expiry, which is this bug. It now requires the refusal.

## An independent attempt to break it

Clients with a password and JWTs of 2 s opened a new watch ten times a second, beside one that stayed open.

| Client | Server | New watches refused |
|---|---|---|
| etcd's Go client | etcd 3.7.4 | 116 of 144 |
| etcd's Go client | `dd9a6d4a` | 0 of 152 |
| etcd's Go client | this program | 100 of 150, with etcd's error |
| Steadyhand's, new or of `dd9a6d4a` | this program, directly or through a relay | 0 of 10,590 |

So etcd's Go client fares as on etcd, and worse than before. The changelog listed that as a fix, and now gives it as a step to take before the roll.
Watches that moved after their JWT's expiry lost nothing in [the run across a finalize](b1521-tokens-from-backups.md#an-independent-attempt-to-break-it), whose clients had passwords.
