# B890: some HTTP/1 clients waited 40 ms on every connection

**Found by** [the check of the last changes](../last-changes-check.md). A client left Nagle's algorithm on, as a plain socket does, and wrote its headers and its body apart.
Its 15 requests, each on a new connection, took 42 to 65 ms. On 69d81463 they took from 2 ms, and 14 in the median, on the same overloaded machine.

**Cause.** [Listeners now acknowledge a greeting with its answer](../crowds-answers.md). But this client's body waits for the acknowledgement, and the answer for the body. A script pays that for every call.

**Fix.** A connection that turns out to be HTTP/1 goes back to quick acknowledgements, and those requests take 0.4 to 9 ms. Dropping the listener's option would have lost its gain for crowds, which use gRPC or the native protocol.

**Later** the listener's option was dropped after all, and this fix with it ([B880](b880-new-connections-under-loss.md)). The test stays.

**Test.** `ports.TestHTTP1HeadersAreAcknowledgedBeforeTheAnswer` fails without the fix.
