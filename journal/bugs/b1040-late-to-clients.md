# B1040 and B1041: clients stay with replicas that are late only to them

**Open. Found by** the sweep of faults on links, `scenario.TestAFaultOnSomeLinksIsLeftBehind`. Of its 504 runs, 15 missed the five seconds, all with a fault between replicas and clients. No command failed.

**B1040.** One replica is 5 ms late to its clients, one way. p99 stays at 8.5 ms, against 4.1.

**B1041.** Two replicas are each 100 ms late to their clients and to one peer, or have 2 Mbit/s, one way. After 5 s p99 is still 110 ms, or 55 to 76. Without the fault towards a peer, 24 seeds of the delay all recovered.
A later sweep had one more miss, which is taken for the same bug. The leader had 2 Mbit/s towards its clients and two peers, beside a slow disk. The lead had moved and the detours stood after 1.4 s, but p99 needed 5.7. Another 124 seeds all recovered in time. Since unrelated changes that seed does too, so the sweep requires it again. Nothing is known to have mended it.

**Cause.** No majority of peers sees anything, so there is no verdict, and each client has only its own hedges to go by. Why those do not move it in time was not traced.

**Test.** Expected to fail: `scenario.TestClientsLeaveAReplicaThatIsMildlyLateOnlyToThem` and `TestClientsLeaveTwoReplicasThatAreLateToThemButToNoMajority`. The sweep's runs of these two kinds must still fail no command.

**B1041 can fail writes.** On real processes two replicas were 100 ms late each way, to their clients alone. Of 20 clients that each put 25 times a second, one seems to have had only those two. Its puts waited ever longer, and after 19 s up to 35 a second timed out.
`cae2f07e` shows the same growing wait. By reading, a round trip of 200 ms makes every probe late, since `Router.distance` is the least that has ever been seen. So the client takes both replicas not to be reading, and keeps only four calls out at each.

**Tried for B1041.** A client whose two connections are both late dials a spare. By reading, that gets only hedges, and those stop once the lateness has become its median.
[Probing all its connections at once when the spare arrives](../data/b1041-compare-the-spare.patch) passed B1041's test, and all of the sweep's runs of that kind but two mild ones.
It was not kept, since one other run of the scenarios then failed, `L:ABc-narrow-out-disk`: the leader handed over for its slow links 7.5 s after the fault, and that second's p99 was 67 ms.
That was 1 seed of 16, against none without the change. Why the hand-over came so late was not traced. Nor was the change run on real processes under overload.

**A second attempt, unfinished.** [This patch](../data/b1041-probe-late-ways.patch) probes a connection whose answers have been late for a second. A steady, long round trip raises its distance, and marks the replica slow if another may be much nearer.
Both bugs' scenarios then recovered, on eight seeds each, but two narrow replicas still kept p99 at 75 ms. Probing at the first late answer kept clients that share a processor overloaded, at 80 ms against 9.
It has not met the other scenarios or real processes, and does nothing for relays or etcd's clients.
