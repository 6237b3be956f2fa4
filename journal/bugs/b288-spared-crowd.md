# B288: a fix had thousands of clients wait at a starved replica, for one large request each

**Found by** an independent test of the fix for [B275](b275-goodbye-fails-large-puts.md), which caused it.

**How it showed.** 4,000 of etcd's Go clients each put 140 KB at their start, and only small values afterwards. When one replica was starved of CPU, 707 to 1,169 small puts timed out, in 6 runs of 6. Without that fix none did.

**Cause.** One large request marked a connection for life, and the starved replica had to read all the calls of every marked one.

**Fix.** The mark lasts a minute, and at most 64 connections are spared. In 3 runs none of those clients' puts then timed out. In two, ten calls of clients that had no other endpoint did (B230).

**Test.** `transport.TestACrowdWithLargeRequestsDoesNotHoldUpTheGoodbyes` fails without the fix.
