# B2472: etcdutl's `--bump-revision` did nothing to an exported file

**Found by** an independent test of the operator's tools.

**How it showed.** `etcdutl snapshot restore --bump-revision=1000000000 --mark-compacted` gave an etcd that began at the file's own revision, 19 below one that a client had seen. Nothing warned.

**Cause.** etcdutl adds its bump to the last change in the file, and etcd begins at the later of that and the compaction. After a jump, the export carried its revision only as a compaction, far beyond the last change plus any usual bump.

**Fix.** The export ends with an empty change whenever its revision is beyond its last change. It did so before only if the revision was beyond the compaction too. etcdutl's own bump leaves a file of the same shape.

**Cost.** None.

**Test.** `differential.TestEtcdutlBumpsTheRevisionOfAnExport`, with the real etcdutl and etcd. It failed without the fix.
