# B63: read-only transactions that timed out held other clients' writes

**Found by** an independent comparison with etcd.

**How it showed.** While two clients kept retrying a long read-only transaction, 20 of 20 puts by etcd's Go client timed out on that replica.

**Cause.** Writes are held while a replica has unanswered writes and has answered none for 50 ms. Every transaction counted as a write.

**Fix.** A transaction counts only if it is seen to have a put or a delete. One that is nested, or too long to glance through, does not count.

**Cost.** None.

**Test.** `TestOnlyAWriteCanShowAReplicaToBeStuck`.
