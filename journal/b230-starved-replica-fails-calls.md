# B230: a starved replica with thousands of etcd's clients fails a few calls (open)

**Found by** the referee's `slow-leader` with etcd's client. It is what [B216](b216-slow-goodbyes.md) left: one failed call of 1.1 million, in two runs of six.

**How it showed.** With 3,000 clients, 4,000 writes a second and a leader held to 5% of a core, 16 calls timed out, all begun in the fault's first 5 s. That was one run, on a crowded machine, of a build that logged more.

**Cause.** That run had 2,984 connections that were known to have other endpoints, and 17 that were not yet. Those are not sent away, and were due about as many calls as failed. No write was in flight, and none was answered late, so it seems that
their calls were not read in time. A starved replica reads from nobody while it writes its goodbyes, which took 2 s. By reading, it then comes to those calls only in turn with closing the thousands of connections that have left.

Two runs at 15,000 a second overloaded the machine, and prove little. They show a second way: about 100 to 200 writes were in flight, and some timed out as the loop made way for the goodbyes. Which of the two failed B216's single calls is not known.

**Fix.** None, and none was tried in code. The connections that stay could be read during the goodbyes, and the others closed in the background. To send them all away would strand those that have no other endpoint ([B66](b66-slow-replica-refuses.md)).

**Cost.** None, since nothing changed.

**Test.** `etcdapi.TestAStarvedReplicaReadsThoseWhoStayDuringItsGoodbyes`, which is expected to fail. It shows the first part of the cause.
