# B1500: a range with a limit came back short

**Found by** running SeaweedFS 4.18 on a replica with a budget of 1 GiB. It lists a directory in pages of 1,000, and takes a page that is not full for the last.
With files of 64 KB it listed 897 of 1,500 with no error, and a rename moved only those.

**Cause.** A range with a limit stopped once its response filled the long reads' share, and set `more`. That was meant as a kindness, and was documented.
But in etcd a page is short only at the end of its range, so clients need not read `more`. The same range with no limit was served whole.

**Fix.** A range is never cut. One that does not fit the share is an oversized response like any other: it borrows the heap, one at a time, or is refused with an error that says to lower the limit.
So memory has the bounds that it had. The only short pages left are those of RangeStream, whose limits are our own guesses and whose callers go by `more`. They are marked by fields that etcd's requests do not have.
Later pages were marked already, so the streams of relays and clients of `dd9a6d4a` are still cut to fit.

| Option | Why not |
|---|---|
| Refuse every page over the share | It would fail a page of a range that is served whole. |
| Cut only for clients that are known to read `more`, such as Kubernetes | Nothing in a request says so. |
| Cut no page of a stream either | After many small values, a stream asks for tens of thousands of keys. If those are large, it would borrow the heap for no reason. |

**Cost.** Pages of over a sixteenth of the budget now wait for each other. One of over about a quarter is refused, where a client that goes by `more` used to get through.
That includes Kubernetes: see below.

A relay sends reads of over 16 keys down a second link, where a large answer waits for memory. It judged each range of a transaction alone, so 16 ranges of 16 keys took the main link,
and only the cutting bounded them. It now adds them up.

**The rest of the kind.** These were read for any answer that succeeds with less than etcd's, and none has one.

| Answer | When it is too large |
|---|---|
| A lease's keys, and the list of leases | Measured first, and then oversized or refused, as a range is. |
| A write's `prev_kv`, and the ranges of a transaction that writes | Refused by cost before anything changes, or answered with `ErrResultDropped`. |
| A kept result, for a retry | The same error. It is never kept in part. |
| A watch's events | The watch ends as compacted. `prev_kv` is left out only at the compacted revision, as in etcd. |
| An answer at a relay, or on a connection with no room | An error takes the place of all of it. |

**Tests.** `store.TestARangeWithALimitIsWholeOrRefused` replaces a test that expected the short page. `steadyhand.TestALargeReadIsServed` asks over gRPC, JSON, the native protocol and a relay, and in a transaction.

## An independent attempt to break it

The same calls went to a real etcd, and to a replica of 512 MiB over gRPC, the native protocol, a relay and a relay of `dd9a6d4a`. **No answer was short.**

| Call | Beside etcd |
|---|---|
| 600 keys of 64 KB with a limit: plain, descending, sorted or filtered by revision, at a past revision, serializable, and as two ranges of a transaction | The same count |
| A lease's 15,000 keys of 2 KB; 5,000 leases; 1,000 users; 1,000 roles | The same count |
| 300 such keys in a transaction that writes or nests; a delete of 700 with `prev_kv` | Refused by cost |
| A watch with `prev_kv` of that delete | It ended as compacted |

**Kubernetes never lowers its limit,** as the source of `k8s.io/apiserver` v0.37.2 shows. Its caches list 10,000 objects at a time, and not 500, as this page first said. So without RangeStream, a kind whose 10,000 objects exceed the largest response
cannot be listed, though the replica can hold them, and `dd9a6d4a` served them in short pages. At 2 GiB that takes objects of about 45 KB. It fails with an error that names the budget. This was read and not run, and is now in the guide to Kubernetes.
