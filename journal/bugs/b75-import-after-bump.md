# B75: a snapshot of an etcd that was once bumped could not be imported

**Found by** an independent test of the operator's procedures.

**How it showed.** `snapshot import` called a sound snapshot damaged, if that etcd had ever been restored with `--bump-revision`.

**Cause.** `etcdutl` writes an empty record at the bumped revision, and etcd keeps it for good. The import took it for a put without a version.

**Fix.** An empty record raises the revision to its own, and compacts there, as the `--mark-compacted` that must go with a bump did.

**Cost.** None.

**Test.** `etcdimport.TestASnapshotOfAnEtcdThatWasBumped`.
