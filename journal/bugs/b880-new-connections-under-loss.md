# B880: under packet loss, more calls timed out on new connections

**Found by** tracing [the puts that timed out under loss](../last-changes-check.md#puts-that-time-out-under-loss). There were no more than on 69d81463, but over half were of one kind, which had been a fifth.
The client's kernel took the round trip for a second or more, mostly on a connection that had just been dialled. So one lost request waited 3 to 9 s to be sent again.

**Cause.** [Two options of the listener](../crowds-answers.md) put off accepting a client, and acknowledging its greeting. To make the failure common, 5,000 gRPC clients each dialled a lone replica that lost 20% of its packets each way.
Each made five puts, 100 ms apart, and stopped at the first that took 5 s.

| Build | Connections where a put timed out, in each run | Where that was the first put |
|---|---|---|
| 69d81463 | 135, 144, 145, 129 | 46, 36, 44, 39 |
| 7fac2bf7, with both options | 194, 182, 189, 193 | 86, 71, 71, 72 |
| Only `TCP_QUICKACK` off | 158, 159, 145 | 73, 72, 59 |
| Only `TCP_DEFER_ACCEPT` | 170, 147, 168 | 58, 50, 33 |
| **Neither** | 144, 130, 135, 134 | 39, 49, 44, 40 |

Presumably a lost SYN-ACK gives the client its long estimate, and fewer acknowledgements correct it later. No packets were captured, and why the deferred accept costs calls was not traced.

**Wrong guess.** No call waited on a connection that had not been accepted. gRPC uses none until the server's settings arrive.

**Fix.** Both options are gone, and with them the exception for HTTP/1 ([B890](b890-nagle-waits-for-an-acknowledgement.md)).

**Cost.** They saved a relay 14 µs of 103 for each connection, and its client 8 of 70. No run had shown that a fleet failed fewer calls for that.

**Test.** `rawtcp.TestNeitherAcceptingNorAcknowledgingIsPutOff` fails without the fix, once for each option.
