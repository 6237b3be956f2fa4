# B953: ten calls of RequestProgress gave one notice

**Found by** an independent test that ran small programs with both Go clients. etcd's gave ten.

**Cause.** A watch kept a flag for the requests that its goroutine had yet to send.

**Fix.** It keeps a count, and sends each. As with etcd, a request that a replica cannot answer yet, or that is out when the watch moves, may get no notice of its own.

**Cost.** One frame each way for each call.

**Test.** `client.TestEachRequestForProgressGetsANotice` fails without the fix.
