# B2420: a new client can write to a stranger while its own cluster is silent (open)

**Found by** an independent test of the limits that the manual admitted. It is what the fix of [B2303](b2303-settling-on-a-stranger.md) left.

**How it shows.** A new client's endpoints are relays, balancers or other names that no member advertises, or are mostly another cluster's members. Those that answer all lead to the other cluster, and the rest are silent for a second.
The client uses the other cluster, and its writes are acknowledged there. Once one of its own endpoints answers, it fails every call.

## Why no rule can mend it

A client has the endpoints X and Y. X answers as a relay of some cluster, and Y is silent. In one run both are that cluster's relays, and Y is dead. In the other, X is stale, and Y is a paused relay of the client's own cluster.
The client has been given the same settings and has received the same bytes. So it either writes in both runs, or waits in both.

To wait was built, as [a patch](../data/b2420-wait-for-every-endpoint.patch) of two lines. The stranger then takes no put. But a new client of two relays, one of them dead, made no call at all, and `wholenode.TestANewClientOfRelaysDoesNotWaitForADeadOne` failed.
One dead relay would keep every new worker of a fleet from starting, which breaks promise 8 at an everyday fault. Nor would it be complete: a list that is wholly stale has no silent endpoint. So it was not kept.

| Option, not built | Why not |
|---|---|
| Have the cluster advertise its relays | It cannot know a balancer's name, an alias, or a relay that has yet to start. Right lists with one of those would wait, or else the bug stays. |
| Let reads go on, and hold only writes | A stranger's read is as wrong, and workers begin with a lease. |
| A setting for the cluster's ID | It helps only those who set it. Certificates with the cluster's own names do that already, for etcd's clients too. |

**Test.** `client.TestAClientDoesNotStayWithAStrangerOnceItsOwnClusterAnswers`, whose first check is expected to fail.
