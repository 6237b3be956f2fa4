# B2315: a cluster whose disks went back was added to its old history

**Found by** an independent test of the archive, on real processes.

**How it showed.** The archiver refused a sole member whose disk had been put back. After the member's next restart it took that for a gap, and the newest moment lacked 50 archived keys.

**Cause.** The only evidence was the hash of the last archived entry, which replicas forget.

**Fix.** The head now holds the cluster's lineage, whose marks outlast the log. Before it begins after a gap, the archiver compares it with the cluster's, as replicas do among themselves. It also records each refusal, as a gap whose name ends in `parted`, which serves for replicas of release 0.6, since those send no lineage. That record forbids only a new beginning: if the right disks return and have the log, the archive goes on.

**Cost.** Up to a few hundred bytes in the head, and in four pieces of the log a second. A lineage keeps 32 marks, so a cluster that goes back unseen and then has 32 more is not noticed.

**Tests.** `TestAClusterThatWentBackIsRefusedOnceItsLogIsGone`, with each kind of evidence alone.
