# B291: an import merged a permission of an unknown type into write access

**Found by** an independent test of the fix for [B276](b276-imported-duplicates.md), which caused it.

**How it showed.** On etcd a role had one range twice: for reading, and with the type 3, which grants nothing. After the import its user could delete.

**Cause.** Any two different types were taken for reading and writing.

**Fix.** An unknown type adds nothing.

**Test.** `etcdimport.TestAPermissionOfAnUnknownTypeAddsNothing` fails without the fix.
