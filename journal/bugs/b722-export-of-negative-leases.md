# B722: exporting leases with negative IDs took quadratic time

**Found by** an [independent check](../fleet-check.md) of `snapshot export`.

**How it showed.** A backup of 150,000 leases, whose clients had chosen random 64-bit IDs, took 18.5 s of CPU to export.

**Cause.** They were written in signed order, and the database's is unsigned. A bbolt transaction keeps its new records in one array, so each positive ID moved all the negative ones.

**Fix.** They are sorted as the database sorts them. The same export takes 0.7 s.

**Test.** `etcdexport.TestLeasesAreWrittenInTheDatabasesOrder`, which fails without the fix.
