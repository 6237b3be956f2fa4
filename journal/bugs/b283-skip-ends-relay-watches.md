# B283: a fix had a harmless skip end a relay's quiet watches as compacted, and was undone

**Found by** an independent test of the first fix for [B268](b268-skip-spares-watch.md), which caused it.

**How it showed.** After a client's compaction, the replicas skipped an unrelated put with `:revision`. All 12 quiet watches of etcd's Go client at a relay ended as compacted. So they did when a cluster that had once skipped was upgraded under a new relay.

**Cause.** Notices counted the skips, and a relay that saw the count rise ended its watch streams, without saying how far they had got.

**Fix.** That is undone, with its field in the notice. It guarded against revisions that are used again, which the replicas [now refuse](b279-regardless-reuses-revisions.md).

**Test.** None of its own, since nothing now tells a relay of a skip. On real processes, no watch was lost in either case afterwards.
