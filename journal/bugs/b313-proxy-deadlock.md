# B313: puts of 64 KB stalled behind HAProxy

**How it showed.** Eight writers and one watch shared a connection through HAProxy 2.6, in HTTP/2 mode. All eight timed out, although the replica had sent the credit.

**Cause.** HAProxy's `show fd` had both connections blocked on a full stream, with full input buffers. It stops reading a whole connection while one stream cannot take more.
A put waited for our credit, which was behind watch events, which waited for the client's credit, which was behind the put.
Nothing that the replica sends later can get through, so a request must not need credit at all.

**Options.** Wide windows for everyone would turn waiting into refusal whenever many clients write at once. gRPC's own libraries have no such deadlock, and can be told from a proxy, which
announces a limit on streams above zero. So only a proxy gets windows that hold any request. They narrow again once half of the room is used. Bytes are charged as they arrive, so memory is bounded as before.

| At 1 GiB | Writers that failed before | Now |
|---|---|---|
| 8 writers of 64 KB, watched | 8 | 0, in seven runs |
| 90 writers of 200 KB, watched | not run | 0 |
| 64 writers of 1.4 MB, twice the room | 39, and 64 with a watch | the same |

**Left.** That last row: a proxy cannot be held back one stream at a time.

**Test.** `h2.TestAProxyNeedsNoCreditWhileThereIsRoom`.
