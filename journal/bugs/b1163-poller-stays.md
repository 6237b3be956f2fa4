# B1163: a client that keeps making one request never leaves a slow replica (open)

**Found by** reading, and then staged on real processes.

**How it showed.** Five of etcd's Go clients each read one key 60 times a second, and did nothing else. With one replica of three 20 ms late each way, their p99 stayed at 47 ms, against 5 ms.

**Cause.** A replica knows a call that has come back only by its bytes. So the next such read, if it comes within 250 ms, looks like the bounced one, and the client seems to have no other endpoint.

**Options,** weighed and not built. A repetition has less time left than the original, but many calls have no deadline. A repetition by gRPC comes within a round trip, but so does a busy client's next read.
To send such a client away regardless would strand one that has no other endpoint.

To hold the bounce for some milliseconds would make the time left a sure sign, but still only for calls with a deadline. That was not built either.

**Test.** `etcdapi.TestAClientThatKeepsMakingOneRequestLeavesASlowReplica` is expected to fail.
