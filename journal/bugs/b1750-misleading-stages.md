# B1750 to B1752: stages that misled

All three were found by using [the stages](../stages-of-a-call.md) as the manual describes them, on three real replicas with TLS.

## B1750: an outage was explained as an overload

With two replicas of three paused, each attempt of `etcdctl put` was logged as `stages="frontend 404 ms" error=Unavailable`. The manual says that `frontend` means an overload.
Python's client, and calls that had begun before the outage, rightly showed `election`.

A server that is cut off holds the calls of etcd's Go client for up to 400 ms, and bounces them. Its backend never sees them, and time that no stage claims is the frontend's.
The earlier tests used plain gRPC, which is not held.

The bounce now gives the hold to `election`, or to `pause` if the stance was taken because the loop hung. It also lets a held call that is outside the sample be traced for being slow.
`TestAnOutageIsNotExplainedAsAnOverload` failed without that. The case of a hung loop has no test.

A call that is held and then let in, when the outage ends, still has its hold in `frontend`. That is one attempt of each call, and to mend it would add a field to every call's record, whose size already costs reads.

## B1751: a pause that left no trace

A replica was paused for 2 s, while `etcdctl` and `curl` each timed out on it. Neither had finished its handshake, so neither sent a request.
`status --last-minute` had no row for those seconds, since it kept only seconds with calls, and its table had no column for a pause.

A second is now also kept if the process waited 100 ms for a processor, and the table has `CPU WAIT`. That is the larger of the loop's delay and the lateness of the second's own end.
A relay has only the latter, which can be up to a second short. `TestTheLastMinuteShowsAPauseThatNoCallDoes` covers both.

## Open: B1752

A client made one put at the start of a pause of 2 s, and another on the same connection 1.9 s later. It measured 2.01 s and 0.10 s.

| Before the pause, the replica was | The first put was reported with |
|---|---|
| busy 0.1 s earlier | 1.1 s |
| idle for 2 s | 104 ms, so it was not logged, and was the minute's longest call |

The kernel dates only a socket's newest bytes. The manual said that earlier ones are dated at a steady rate, which is untrue of an idle replica, and that the longest calls are exact.

| Option | Why not |
|---|---|
| Keep the poller's timer running while it is idle | It would turn the second row into the first, which is still wrong, and wake every idle poller 50 times a second. |
| Date the first request of a read by the start of the pause | A client's two quick calls at the end of a pause would be reported as slow. |

Neither was built. The manual now says what happens, and B1751's column shows the pause itself.

## An independent attempt to break it

What else was tried, and held:

- **Keys** with NUL, invalid UTF-8, a newline, terminal escapes and a right-to-left mark were quoted in the log, `top` and the console in Chromium. One of 1 MB was cut. One of HTML was seen only in the log; the console's script sets no HTML.
- **Long waits:** Lock by `etcdctl`, JSON and Steadyhand's client, Campaign, Observe, watches, keep-alives and snapshots logged nothing. The last four were also tried with authentication.
- **A flood:** 600 callers on 20 connections, without a quorum, gave four lines a second with `left_out=598`. The replica grew from 143 to 159 MB.
- **Spans** of Steadyhand's client and of JSON reached a collector under their callers' spans. The stages' histograms added up to the calls'.
- **Flags:** the `experimental-` spellings, a variable, and a file with a duration in nanoseconds all worked. A duration of 0 means the default.
  A collector's address that cannot work, such as a URL, is accepted, and the log says why spans are lost every 10 s. To refuse it would stop a replica that started while the flag was ignored.
- **The JSON log** has a replica's `stance` as a number, where the text has its name. That was left as it is.
- **The client's imports:** etcd's client 3.7.4 links no OpenTelemetry, though gRPC's module requires 1.44. Steadyhand's now links `otel` and `otel/trace` 1.45, without the SDK.
  A minimal program grew from 21.84 to 22.40 MB, and its start by under 0.1 ms. The changelog now says so.

## B1605: a port in use ended with a panic

B1751's fix keeps a second in which the process waited for a processor, even with no call. On a busy machine, a replica that could not listen thus summed up its
only second before it had any status, and panicked in place of its message. `steadyhand.TestAPortInUse` found it in a full run. A replica now has an empty status before its observer starts.
