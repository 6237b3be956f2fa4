# B57: an overload of starved replicas costs leases (still open)

**Found by** an independent test of the admitted limits.

**How it showed.** Five replicas with 0.1 core each were offered 15,000 writes a second. Of 1,500 clients that only renewed, 821 to 1,500 lost their leases (four runs).
With etcd's client and three replicas, 0 to 207 of 300 did. etcd loses them all.

**Cause.** There are two. Every client found its replicas slow and dialled others, 68,000 times or more in 40 s, and connections took about a third of the replicas' CPU.
And reading and refusing clients' requests competes on equal terms with the loop and the peers' connections, so the renewals' own room, which is behind all that, does not help.
After one TTL without an answer, KeepAlive gives up.

**Fix.** Of the first only: a Go client pays for further dials with prompt answers ([routing.md](../docs/routing.md)). There are now about 20,000 connections, and 25 to 386 leases were lost (three runs).
Most go in the first ten seconds, while 1,500 new writers connect. It does nothing for etcd's client.

Also tried, and left out: saving three dials instead of four (572 lost), and accepting only 60 connections a second while the quota is used up (279 lost).
Clients that never dialled beyond two connections lost none in one run, but could not leave two slow replicas. What remains is to limit the share of CPU that goes to reading clients.

**Cost.** A client that makes no calls, or gets no prompt answer, can move four times and then once in 30 s. If all its replicas are silent or leaderless it dials every 5 s.

**Test.** `routing.TestAnOverloadOfAllCausesNoStormOfDials`. `scenario.TestAnOverloadOfStarvedReplicasCostsNoLease` shows the rest, with 60,000 writes a second, and is expected to fail.

A later run, on a crowded machine, lost 1,181 leases of 1,500 with our client, and 274 of 300 with etcd's.
