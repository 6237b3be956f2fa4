# B2318: a slow link or a lost request stopped the archive

**Found by** two independent tests of the archive, on real processes.

**How it showed.** At 8 Mbit/s to the store, a full segment was sent again every minute, and a save of 60 MB failed. One lost upload put the archive 61 s behind. At that rate from the replicas, one value of 1.4 MB stopped the log for good.

**Cause.** An upload had a minute, and a piece of the log a second, however many bytes were moving.

**Fix.** Both are timed by their bytes. For S3 that is done beneath the library, for each request, so that its own retries repeat one part and not the backup. Bytes that are still in the socket do not count as moved. A request is repeated after 5 s of silence, or 10 s if it is a listing or a part, and then after twice as long each time. So a store that is merely slow is still waited for, and a hung one fails after about 75 s.

The stream of the log has a connection to itself, on which any byte is progress. On the shared one, answers to reports would have hidden a stream that was stuck.

**Cost.** A store that takes over 5 s to answer gets each such request twice or more. Each stream costs a connection, and with users a login.

**Tests.** `bucket.TestAnUploadGoesOnWhileBytesMove`, `TestALostRequestIsRepeatedWithinSeconds` and `TestASlowStoreIsWaitedForAndAHungOneIsNot`, in virtual time, and `TestAnEntryMayTakeLongerThanTheTimeoutToArrive`.
