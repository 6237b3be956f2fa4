# B862: a starved or lossy replica kept ceasing to forward

**Found in** the logs of `caches` with etcd's client. Each faulty replica began to forward three or four times in most faults, with gaps of up to 2.7 s. Reads of the clients that had stayed waited through those, and watches moved back and forth.

**Cause.** There were two, both found by reading. A replica that had no report from a quorum for 300 ms took that quorum to be gone, forgot what it lacked, and needed another second to find itself behind. A starved one often goes that long.
And on reaching an old target it took a new one, which became overdue only as the last finding ran out.

**Fix.** Once behind, it stays so for as long as it lags by 200 ms, and for up to 2 s without hearing a quorum. It keeps its target meanwhile. In the next run it began to forward once in each of four faults.

**Cost.** A replica that is behind, and is then really cut off, counts as behind for up to 2 s longer.

**Test.** `replica.TestAReplicaIsBehindUntilItIsSeenToKeepUp` fails without the fix.
