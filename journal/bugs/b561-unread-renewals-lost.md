# B561: leases that were renewed on time expired in a flood

**Found by** [an independent test](../fleet-check.md) of the fourth fix for [B57](b57-starved-overload.md), which caused it.

**How it showed.** Three replicas had 0.05 core each. 300 of etcd's clients wrote 1 KB values for 30 s. Each renewed a lease of 8 s on the same connection, every 2.7 s, whatever the answers.

| Writes offered a second | Lost of 300 without the wait | With it again | 861b0a1 | e153f93 | etcd |
|---|---|---|---|---|---|
| 6,000 | 181, 169 | 0, 0 | 0, 0 | | |
| Set to 12,000, and about 10,000 reached | 275 | 0 | 0 | | |
| Set to 16,000, and about 5,000 reached | 104, 34 | | 3, 0 | 52, 30 | 300, 300 |

In the first two rows the programs ran side by side. In the first, no holder went 4.8 s without sending. In the others some did, at a load average of over 120.

**Cause.** That fix had this module's client hold writes back, and removed the wait for unread input (`lease.Horizon`) as no longer needed. Its test went too.
The simulated floods still passed, since their clients hold back. etcd's do not, and their renewals lay unread for longer than the TTL and 5 s.

**Fix.** The removal is undone, and the client still holds back. Rationing reads had been tried, [without a clear gain](b57-starved-overload.md).

**Cost.** While most replicas are saturated and input waits unread, a dead holder's lease can again last 30 s longer, and not 5. That is better than ending a live one.

**Test.** `replica.TestExpiryWaitsForWhatAFollowerHasNotRead` and those of package `unread` are back unchanged.
