# B122: a compaction failed a small `GetStream` with `client.New`

**Found by** an independent test of the fix of [B73](b73-client-get-stream.md), which caused it.

**How it showed.** A program took 300 ms over each chunk of 1,000 tiny keys, and another compacted. The stream ended as compacted after 730. etcd's client read them all.

**Cause.** Each page was read only when the program asked, and the first pages have 10, 80 and 640 keys. gRPC's server runs ahead by its window.

**Fix.** Pages are read one after another until they make a chunk of at least 384 KB. clientv3 holds two chunks ahead of the program.

**Cost.** The first chunk comes a few round trips later. A larger stream can still be overtaken by a compaction, as one beyond gRPC's window can.

**Test.** `client.TestASmallStreamDoesNotWaitForItsReader`.
