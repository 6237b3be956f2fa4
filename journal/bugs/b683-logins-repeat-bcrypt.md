# B683: a relay's stop made replicas check every password again

**Found by** a profile of the replicas during [a relay's restart](../relay-health.md#at-full-size). bcrypt took 18% of their time, at its lowest cost. The default cost is 64 times that.

**Cause.** etcd's Go client logs in before each stream that it opens, and renews nothing until it has. A replica remembers only the passwords that it has checked itself, and a relay sent each login to the least busy.
So a user cost up to five runs of bcrypt, and the later four came just when thousands of leases waited for them.

**Fix.** Every relay sends a user's logins to the same healthy replica, by rendezvous hashing of the name with the members' IDs. Beyond 64 unanswered there, any replica will do.

`lab relays --workers 2000 --relays 2 --token-ttl 10s`, built with the default cost and run with `GOMAXPROCS=4`, once each on a busy machine:

| | Joining took | Lost leases | Longest gap between renewals |
|---|---|---|---|
| Without the fix | 85 s | 38 | 15.9 s |
| With it | 32 s | 0 | 6.1 s |

Replicas could tell each other what they have checked, but that would put a fast hash of each password on the network. To accept the old token in place of the password would let a wrong password succeed. Neither was built.

**Left.** The users of a replica that is slow or has restarted still cost one more run each.

**Test.** `relay.TestEveryRelaySendsAUsersLoginsToTheSameReplica`, which fails without the fix.
