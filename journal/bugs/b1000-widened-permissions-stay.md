# B1000: permissions that an old import had widened outlived every upgrade

**Found by** a review of what [B256](b256-import-widens-permission.md) had left.

**How it showed.** A cluster that was imported before that fix kept ranges with an empty key, which grant nothing in etcd, and here grant every key below their end.

**Cause.** The fix changed only the import, since a log must replay as it ran.

**Fix.** The entry that raises the cluster version to 3 removes them, and so does the founding of a cluster from an older backup. No command can grant one, so none was meant.

**Cost.** They stay until the upgrade is finalized.

**Test.** `store.TestTheThirdVersionDropsThePermissionsThatAnImportWidened` fails without the fix.
