# B48: with a stream for each lease, renewals were refused

**Found by** an independent test of the etcd API.

**How it showed.** A client kept 5,000 leases on a stream each, as Node's does. Stream 2,843 and all after it were refused, and 2,158 leases expired. Over half of 3,000 Lock calls, on a connection each, were refused too.

**Cause.** Each stream had two goroutines, and was charged 20 KB to the limit that all calls share. A Lock call was charged just more than a connection's own allowance.

**Fix.** A stream of renewals has no goroutine while it waits, and costs about 4 KB. Such streams have a limit of their own, and can use the common one as well. A Lock call is charged for its handler
and its watch, 36 KB, which fits that allowance.

Both are still limited by memory. By calculation, at 5 GiB one connection can have all of its 16,384 streams for renewals, or about 1,500 waiting Lock calls.

**Cost.** The limit on messages falls from four fifths of `EtcdBytes` to three.

**Test.** `etcdapi.TestStreamsOfRenewalsCostLittleAndHaveRoomOfTheirOwn`, which fails without the fix.
