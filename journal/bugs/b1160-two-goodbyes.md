# B1160: two starved replicas failed small writes of etcd's Go client (B1165 is open)

**Found by** reading gRPC's rules for repeating a call, while working on [B275](b275-goodbye-fails-large-puts.md).

**How it showed.** Two followers of five were held to 5% of a core at the same moment. Of 400 clients with default settings, 10 puts of 256 bytes failed with "the connection is draining".

**Cause.** Each replica's GOAWAY left its unread calls to gRPC, which repeats a call only once. One that went from the first replica to the second then failed, with an error after which etcd's client repeats no write.

**Fix.** [Unread calls are bounced](../fewer-guesses.md#bouncing-unread-calls), so that either gRPC or the client repeats them. No put failed in that case afterwards.

**Cost.** A goodbye takes about 1.3 KB, where it took 17 bytes. A burst beyond the calls that are bounced waits for the starved replica.

**Test.** `h2.TestNoneOfACrowdWithLargeRequestsIsAbandoned` has calls that gRPC will not repeat, and fails without the fix. `TestACallBeyondThoseThatWereBouncedUnreadIsServed` guards the rest.

## B1165: a RangeStream can still fail

etcd's client never repeats `GetStream`, so only gRPC can. In the same fault 2 of those failed, at 600 a second. One that meets two goodbyes fails, as before. One that meets a single goodbye now fails too,
in the one case in a hundred or fewer that gRPC misses the refusal. So does any call of a client with one attempt. A replica cannot know what kind of call it has not read.

**Narrowed.** A starved replica now goes on reading up to 256 connections that have brought a `GetStream`, or another stream that the client does not repeat. Theirs fail at neither one goodbye nor two, but wait for that replica.
To read all would bring back [B288](b288-spared-crowd.md), and [missed the five seconds](b126-crowd-fails-calls.md#taking-parts-of-steering-away).

**Still open** for a connection's first such stream, and beyond the 256. In `etcdapi.TestARangeStreamThatGRPCWillNotRepeatOutlastsAGoodbye` the first step fails without the change, and the second is expected to fail.
