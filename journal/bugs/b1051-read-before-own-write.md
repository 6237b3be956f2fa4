# B1051: a serializable read missed a write that the same replica had acknowledged

**Found by** the check of [B750](b750-behind-its-own-write.md): 2 reads of 2,600, with one replica of three frozen and another 400 ms late.

**Cause.** The peers had answered the write. The replica then counted as cut off, and gave its own stale answer on purpose if they had not answered the read within 250 ms.
A test of the package shows that every time. Seven further runs on real processes, with about 10,000 reads, did not meet it.

**Fix.** That fallback is deleted. The read waits for the peers, and is refused with `Unavailable` if none with a leader can be reached.

**Cost.** Availability. A replica that is cut off while it lacks something that it has shown refuses serializable reads until it is back. etcd's Go client takes them to its next endpoint. Any other cut-off replica answers them as before.

**Left as it is.** A relay deals reads to any replica, as a client with several endpoints does. So a serializable read there may miss the client's own write: 48 of 5,036 did. It has asked to be stale, and no replica has gone back on its word.

**Test.** `forward.TestASerializableReadNeverGoesBack` and `TestASerializableReadSeesADivertedWriteThoughTheReplicaIsCutOff` required the stale answer. They now forbid it, and fail without the fix.
