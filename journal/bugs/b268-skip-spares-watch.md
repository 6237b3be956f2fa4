# B268: a relay spared a watch across a skip that used its revision again

**Found by** an independent test of the narrowing of [B67](b67-blip-ends-watches.md) at relays, which caused it.

**How it showed.** Twelve watches of etcd's Go client had seen revision 9 when their relay was cut off. The replicas skipped that put with `:regardless`, another put took revision 9, and the cluster compacted.
All twelve went on without an error, and never saw that put. On `a21ef85` they ended as compacted.

**Cause.** The skip gave a revision out twice, and the relay's memory of the watches' places took away the compaction that had saved them by chance. A watch that resumed before any compaction missed the write on `a21ef85` too.

**Fix.** The replicas refuse a skip that uses revisions again, even with `:regardless`: see [B279](b279-regardless-reuses-revisions.md). A first fix had the relay end its watch streams after every skip. That caused [B283](b283-skip-ends-relay-watches.md), and was undone.

In the same case, with `:revision:regardless`, the watches go on, and those of its key see the put. They are not told that the skipped one was undone.

**Test.** Those of B279.
