# B124: a slow replica took a client with one endpoint for one with several

**Found by** an independent test of the fix for [B66](b66-slow-replica-refuses.md). db2dd87 stranded such clients too.

**How it showed.** A Go client whose only endpoint stuttered, and which made 2,000 puts of 20 KB at once, had no answer for 19 s. So had one with a `BackoffWaitBetween` of 500 ms. On a narrow link, puts of 1 MB timed out.

**Cause.** A call on trial counted as having come back only once its whole request had. The PING's answer overtook a request that waited for credit, so the client was sent away. On the narrow link, a bounced request was sent three times.

**Fix.** A trial goes on until every call begun during it has its request, and finds nothing if one ends without. A call is not bounced by a slow or accused replica if its request took a second to arrive, or if there is no time to send it twice more.

What remains: a client that waits over 250 ms to repeat a call looks like one that was served elsewhere, and is stranded for 19 s at a time. Any longer wait would only move the boundary, and keep all others
on a slow replica for longer. `etcdapi.TestAClientThatIsSlowToRepeatACallIsNotSentAway` shows it. `--keep-stock-clients` avoids it.
A bounce with `REFUSED_STREAM` has no back-off, but two of them fail a write ([B126](b126-crowd-fails-calls.md)), and two replicas may be slow.

**Cost.** A client with other endpoints leaves later if its uploads are slow, and not at all if each takes a second.

**Test.** `transport.TestATrialWaitsForRequestsThatAreOnTheirWay` and `TestARequestThatWasSlowToSendIsNotBounced` fail without the fix. In the script that first showed it the longest silence is now 2.3 s. Many of its puts are refused
with "too many requests", since 40 MB at once is more than the slow replica takes.

**What was tried since.** A client was sent away only once it had followed its bounced call with a different one. With a back-off of 500 ms, clients that made one call at a time then had no failure in 666 calls, against 9 in 81. But those with concurrent calls
were stranded as before (746 of 1,596 failed), and a client with default settings and two endpoints that kept reading one key never left, where it now takes a second. Its next read looks just like a late repetition. It was left out.

A client with `MaxUnaryRetries` of 1 never repeats a call, and is stranded likewise.

**Narrowed by [B941](b941-relapse.md).** Such a client is still sent away. But by reading, its calls are then served at each glimpse, about once a second, and are not bounced there.

**Narrowed by [a bounce that is also a refusal](../fewer-guesses.md#a-bounce-that-is-also-a-refusal),** which gRPC repeats with no back-off. A replica was 20 ms late each way for 12 s, and was the only endpoint of 40 clients of each kind.

| | Failed calls before | After | Lost leases before | After |
|---|---|---|---|---|
| A back-off of 500 ms | 244 | 0 | 8 | 0 |
| One attempt | 337 | 1 | 5 | 0 |

`etcdapi.TestAClientThatIsSlowToRepeatACallIsAsARuleNotSentAway` fails without it. **Still open:** gRPC repeats no call of over 256 KiB, and misses up to one refusal in a hundred.
`TestAClientThatIsSlowToRepeatALargeCallIsNotSentAway` is expected to fail. To try no large call would keep a client that makes only those on a slow replica.
