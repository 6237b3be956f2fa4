# B2346: a hold of the kernel's routing lock froze a replica

**Found by** an independent test of what the code assumes of the kernel.

**How it showed.** While the routing lock (RTNL) was held for 3 s, a replica that took 3,000 puts a second answered nothing for 2.9 s. Every container on a machine shares that lock. Release 0.5.0 was not affected.

**Cause.** The link's owner reads the device's count of bytes with `RTM_GETSTATS`, and sent that request by a raw system call. The kernel serves a netlink request inside the write, under the lock, although the socket is non-blocking.
Go cannot stop a thread that is in a raw call, so the next collection stopped every other goroutine until the lock was free.

**Fix.** The request and its reply use ordinary system calls. Only the goroutine that measures the link now waits, and the owner keeps its last rate meanwhile.

**The other raw calls** were read for the same mistake. They are `sendto` and `recvfrom` on stream sockets, `close` and `shutdown` without linger, `epoll_ctl`, `epoll_pwait` with no timeout, `timerfd_settime` and `sched_yield`. None takes a lock that another process can hold for long.
The transfers relied on the socket being non-blocking, which a user's own dialer need not ensure, so they now pass `MSG_DONTWAIT`.

**Cost.** Two ordinary system calls in every 4 ms, in place of two raw ones.

**Test.** `peer.TestARequestThatTheKernelHoldsStopsNoOtherGoroutine`.
