# B256: an import turned a permission with an empty key into a real one

**Found by** an independent test of the import.

**How it showed.** A role had ranges that begin with the empty key, which etcd 3.4 could store. etcd denied its user those ranges. After an import, the user could read every key, and write some.

**Cause.** In etcd's permissions the empty key sorts after every other, so such a range holds nothing. Here it sorts first. A grant with an empty key is refused, but an import did not check.

**Fix.** An import leaves those permissions out.

**What remains.** A cluster that an earlier version imported keeps them, since its log must replay as it ran. `etcdctl role get` shows one as `[, m)` or `[, <open ended>`. Delete that role and make it again.

**Cost.** For such a file, this version and earlier ones import different states, so import every member with the same one.

**Test.** `etcdimport.TestAPermissionWithAnEmptyKeyGrantsNothing` fails without the fix. On real processes, the role was written into the database of etcd 3.7, and the same calls were made of etcd and of the import.
