# B2361: a worker's own reads through a sidecar cost it its lease

**Found by** an independent test of sidecars, on real processes. A worker with a link of 20 Mbit/s read 120 keys of 1 MB at once. Every read succeeded, and its lease of 10 s expired.

**Cause.** Reads of single keys share a relay's main links with renewals, and a replica does not read a connection that has 1 MiB unsent. The Go client sends a late renewal round such a link, and a relay did not.

**Fix.** The test for a clogged link has moved to `routing.Router.Clogged`, for both. A relay's bypass is a sidecar within it, as the client's is a second router. It carries only late renewals, under the same identity, and closes 10 s after the last.

To take one offered answer at a time would have mended this case with no new connection. But answers under 64 KB are never offered, and 1,000 keys of 50 KB showed the bug too.

**Cost.** Two more connections, only while a link is clogged.

**Test.** `wholenode.TestAWorkersOwnReadsDoNotCostItItsLease`, for the Go client and for a sidecar. Without the fix the sidecar's lease expired.
