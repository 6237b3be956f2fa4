# B251: a watch whose stream was refused twice ended with EOF

**Found by** a test of the fix for [B67](b67-blip-ends-watches.md). `a21ef85` has it too.

**How it showed.** 30 of etcd's Go clients each had three watch streams, and one endpoint, a relay that was cut off for 40 s. In 7 of 10 runs one watch ended for good with "EOF".

**Cause.** A server that cannot serve refuses every other stream of such a connection unread ([B145](b145-watch-in-step.md)), and gRPC repeats that one. If another stream came in between, the repeat was refused as well.
gRPC then reports `io.EOF` if it had yet to send the request again, as in [B240](b240-watch-ends-with-eof.md).

**Fix.** The refusal of a watch stream waits for its first request, or a second. A second refusal is then reported as `Unavailable`, after which the client resumes. No watch ended in 12 runs. Streams of renewals are refused as before.

**Cost.** A goroutine for each such stream, until its request has come.

**Test.** `etcdapi.TestAWatchStreamIsNotRefusedBeforeItsFirstRequest` fails without the fix.

**More than one request.** An independent test of that fix also called `RequestProgress` on each stream every 20 ms, and one of 90 watches still ended with "EOF", in 3 of 9 runs. gRPC repeats all that the client has sent, and the refusal could land between two requests.
Nothing shows a server that a stream is a repeat, or which request is its last. So the refusal now waits another 50 ms after the first, and so does the end of that client's watch stream if it is under a second old ([B240](b240-watch-ends-with-eof.md)).
No watch ended in 18 runs, against 2 of 6 runs beside them without it. A client that is kept from running for 50 ms amid the repeat could still get "EOF".
Each such refusal or early end comes 50 ms later. `etcdapi.TestAWatchStreamOutlastsTheRequestsThatGRPCRepeats` fails without it.
