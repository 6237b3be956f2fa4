# B1130: a few large lists got a relay, or a forwarding replica, killed

**Found by** an independent test of full disks and memory limits.

**How it showed.** Five replicas held 95 MB, each in 512 MB. One's disk was full, so it forwarded. Sixteen clients listed 60 MB there, and it was killed in four loads of four. A relay in 256 MiB was killed by eight lists of 70 MB.

**Cause.** [B1030](b1030-relay-ignores-memory-limit.md) bounded one answer, but each link read its own at once, and the next behind it. The relay inside a replica was given none of those limits.

**Fix** (`relay/oversize.go`). An answer of more than a few megabytes is read only once the measured heap has room, as a replica [builds one](b309-large-reads.md). Links take turns to allocate, and then read together.
It waits in its voter meanwhile, on the connection that carries only large reads. After 2 s it is discarded, and asked for again. A forwarding replica's limits follow from its budget, and so does a relay's inbox.

In one run of those lists, JSON lists and 600 unread watches, the replica peaked at 321 MiB, and the relay at 186.

**Cost.** Where memory is short, large lists come one or two at a time. A voter whose answers wait may refuse others: 5 of the 16 got "too many requests" in that run. The first pauses between looks at the heap were then shortened from 500 ms to 31.

**Test.** `steadyhand.TestLargeListsThatArePassedOnStayWithinTheMemory` takes 330 to 344 MiB without the fix, and 148 to 160 with it.

An independent test of the fix listed through a relay in 512 MiB and a forwarding replica in 488 MiB: no list failed, nothing was killed, and as many watches fitted.
