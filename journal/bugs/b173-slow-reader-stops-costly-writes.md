# B173: one slow reader made others' writes with large results time out

**Found by** an independent test of the fixes for [B8](b08-refused-but-applied.md) and B125, which caused it.

**How it showed.** At 1 GiB, a client on a slow link kept 50 transactions going that each returned 6 MB. Another's, which returned 3 MB, timed out: over gRPC from another address, and natively from the same one.

**Cause.** Such a write waits for 8 MiB, and what the shares keep for those who hold little is less than that.

**Fix.** A client that holds next to nothing may take one reservation beyond the shares, up to a ceiling, and a party that holds next to nothing up to a higher one (`share.Limit.TakeFirst`). No bystander's write fails in the two scripts now.

**Cost.** gRPC's overdraft may be passed by two reservations, or 16 MiB. Slow readers at several addresses can still fill a small budget's room, and costly writes then wait.

**Test.** `TestASlowReaderLeavesRoomForAnothersCostlyWrite`, in `native` and in `transport`.
