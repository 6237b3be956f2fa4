# B73: `GetStream` of a large range failed with `client.New`

**Found by** an independent test of the Go client. The server's half has [its own entry](b73-range-stream.md).

**How it showed.** A stream of 80 MB, under a budget of 1 GiB, was refused as too large. `clientv3.New` read it all.

**Cause.** The client made one range of it.

**Fix.** It reads pages at the first one's revision, as the gRPC server does, and asks for no count after the first. A page that is
too large is asked for again with fewer keys. If the cluster is restored meanwhile, the stream ends with `ErrHistoryChanged`.

**Cost.** As over gRPC, a compaction can end a stream that is still being read. At first that held for the smallest too ([B122](b122-small-stream-compacted.md)).

**Test.** `TestEtcdsPackagesWork/large_stream`.
