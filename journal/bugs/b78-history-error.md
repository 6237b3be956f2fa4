# B78: `errors.Is` could not match a watch's `ErrHistoryChanged`

**Found by** an independent test of the Go client.

**How it showed.** A watch ended after a restore with the right text, and `errors.Is` was false.

**Cause.** A watch's response carries only a text, from which clientv3 makes a gRPC status.

**Fix.** `ErrHistoryChanged` is that very status.

**Cost.** Its text gains gRPC's prefix.

**Test.** `TestNothingIsCarriedIntoARestoredCluster`, which now requires `errors.Is` as well as the text.
