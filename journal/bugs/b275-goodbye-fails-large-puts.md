# B275: a starved replica's goodbye failed writes of over 256 KiB

**Found by** an independent test of the fix for [B230](b230-starved-replica-fails-calls.md). The bug is older than that fix.

**How it showed.** Of 660 of etcd's Go clients, 60 put 300 KB a second. Each time that one replica was starved of CPU, 2 to 10 of those puts failed with "the connection is draining". With 250 KB none did.

**Cause.** A starved replica's GOAWAY names the calls that it never read, and leaves it to gRPC to repeat them. gRPC keeps only 256 KiB of a call for that, and etcd's client repeats no write after this error.

**Fix.** A connection that has brought a request of over 128 KiB in the last minute gets the ordinary GOAWAY, after which all its calls are still read. No such put then failed in four rounds.

**Cost.** Those clients' calls that are under way wait for the starved replica: up to 2.2 s in those rounds.

**Left open at first.** At most 64 connections are spared so, since thousands [made small calls time out](b288-spared-crowd.md). And a replica cannot know of a request that it has not begun to read, so a connection's first large write in a minute can still fail, unapplied, if it crosses the goodbye.

**Closed** by [bouncing the unread calls](../fewer-guesses.md#bouncing-unread-calls) with the error on which etcd's client repeats a write of any size. Nobody is spared any more, so [B288](b288-spared-crowd.md) cannot arise, and its test went too.
With two of five replicas at 5% of a core, 6 puts of 300 KB failed before, and none after.

**Test.** `h2.TestNoneOfACrowdWithLargeRequestsIsAbandoned`, now with gRPC's own client, fails without the change.
