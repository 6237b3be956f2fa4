# B750: a client of a lagging replica could be shown a time before its own write

**Found by** [an attempt to break B700](../core-check.md). After a write, each client sometimes read its key serializably, or watched it from now, at the same replica.

**Cause.** [B700](b700-writes-at-a-slow-replica.md) has the peers answer writes while reads and watches stay with the replica.

- A read from below the floor is made again, unless the replica is cut off. One whose log connections are 300 ms late counts as cut off, though its writes go through.
  A build that logged that path took it once for each of 9 stale reads, always with writes diverted.
- A watch from now began at the replica's revision, and so showed the client's earlier write. A member of etcd never does that.

| Build | Reads that missed the write, in each run | Watches that began before it |
|---|---|---|
| `8f1d38b1` | 0 | 3 of 6,300 |
| With B700 | 32, 0, and 9 with only the watches' fix | 133 of 5,100; 129 of 9,200 |
| Fixed | 0 | 4 of 9,700 |

**Fix.** Such a read asks the peers, and gets the stale answer only if they have given none within 250 ms or half its timeout. The first version had no limit, and so could have failed a read that needs no quorum.
A watch that the replica would begin before an answer of the peers begins after the floor, and is told so. Comparing with the ordinary floor would have changed watches at healthy replicas too, whose published revision is always a little old.

**What is left** is within the documents. With one of three replicas frozen and another 400 ms late, 2 reads of 2,600 at the late one were stale, and none of 2,400 on `8f1d38b1`.
The watches that still begin early are about as few as before B700. They are probably those that are forwarded, and begin at a peer a moment behind another; that was not traced.

**Tests.** `forward.TestASerializableReadSeesADivertedWriteThoughTheReplicaIsCutOff` and `forward.TestAWatchFromNowBeginsAfterAWriteThatThePeersAnswered` fail without the fixes.

What was left became [B1050](b1050-watch-before-own-write.md) and [B1051](b1051-read-before-own-write.md).
