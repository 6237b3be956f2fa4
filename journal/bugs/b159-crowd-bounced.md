# B159: a healthy replica bounced pairs of calls until they failed

**Found by** an independent test of the clients.

**How it showed.** With 1,000 of etcd's Go clients on one replica or relay, and no fault, 20 to 28 puts failed with `Unavailable` some seconds after they had connected.

**Cause.** Bounces were counted in a table with one call to a slot. Two calls that shared a slot reset each other's count at every attempt, so neither was ever let in.

**Fix.** The counts are in two maps, and the older is dropped when the newer is full. A call is forgotten only after 16,384 others. A slow or cut-off replica used the same table, and is mended with it.

**Cost.** Up to about 2 MB, where the table took 0.8.

**Test.** `etcdapi.TestCallsDoNotResetEachOthersCountOfBounces` fails without the fix.
