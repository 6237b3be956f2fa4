# B70: one large write ended half of the watches on its key

**Found by** an independent test of the etcd API.

**How it showed.** 3,000 clients watched one key, and 500 KB were written to it. About half got "no room for a response" in place of the event.

**Cause.** Each stream is charged for the whole event while it is unsent, and a full share failed the call.

**Fix.** `Stream.Send` waits for room, in the line of [B21](b21-response-bursts.md). Meanwhile the watch lags, as it does behind a slow reader.

**Cost.** None. The bytes are still counted for each stream, so such an event goes out a few hundred clients at a time.

**Test.** `etcdapi.TestOneLargeEventEndsNoWatch`, which fails without the fix.
