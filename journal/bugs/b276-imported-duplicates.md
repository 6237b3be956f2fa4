# B276: after an import, narrowing a permission could leave write access

**Found by** an independent test of the operator's tools.

**How it showed.** On etcd a role was granted one prefix twice, beside another permission with the same key. After the import, a grant of that prefix for reading only succeeded, and the user could still write.

**Cause.** etcd stores a duplicate in that case, and the import kept it. A grant replaces the first permission for its range, since it never makes a second.

**Fix.** The import merges the permissions of one range. In the same case the user's write is now refused.

**Cost.** As for [B256](b256-import-widens-permission.md), every member must import such a file with the same version. In a cluster that was imported earlier, revoke the range, which removes every copy, and grant it again.

**Test.** `etcdimport.TestARangeIsImportedWithOnePermission` fails without the fix.
