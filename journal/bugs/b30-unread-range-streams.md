# B30: unread RangeStream calls killed a replica

**Found by** an independent test of security.

**How it showed.** 55 calls over 41 MiB of keys, which their client did not read, took a replica with a budget of 1 GiB to 4 GiB.

**Cause.** A handler decoded a page and encoded it again, and then waited for its client with both copies, before anybody was charged.

**Fix.** Every response that a handler reads is charged, with its copies, as it comes from the store. If there is no room it is dropped, and read again once there is ([B21](b21-response-bursts.md)).
Observe had the same shape, as did streams over JSON: a message that passes between handlers is now charged before it is copied, and until its reader asks for the next. A stream that leaves a huge
response unread for `callStall` ends, as a finished call already did.

**Cost.** Huge pages go out one at a time.

**Test.** `etcdapi.TestUnreadStreamsHoldNoMoreThanTheirShare`, which fails without the fix.
