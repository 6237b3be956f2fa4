# B240: a new watch beside a removed member could end with EOF

**Found by** `steadyhand.TestARemovedMembersVoidTokenFailsNoCall`, which failed in 3 of 150 runs on a crowded machine. `bf228cc` had one of the three.

**How it showed.** A new watch of etcd's Go client ended for good with "EOF", although one of its endpoints was healthy.

**Cause.** By reading gRPC: it repeats a stream that was refused unread ([B145](b145-watch-in-step.md)), and sends its request again. If the second stream has ended by then, it reports `io.EOF` in place of the
status, and etcd's client takes that as final. A removed member ended a stream as soon as it had the headers.

**Fix.** That client's watch stream is not ended until its first request has come, or a second has passed. The test then passed 300 times. A stream that was refused unread twice could still cause it: that is [B251](b251-refused-twice.md).

**Cost.** A refused stream that sends no request lasts a second.

**Test.** `etcdapi.TestAWatchStreamIsNotEndedBeforeItsFirstRequest` fails without the fix.
