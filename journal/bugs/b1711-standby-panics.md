# B1711: every call panicked at a replica that was waiting to be called

**Found by** sending `etcdctl user add` to a sole founder that still needed `steadyhand init`. It answered `Internal`, and logged a stack for each call. A native connection was closed.

**Cause.** The observer that times calls was started only on the way to running a replica. A node that waits to join, or stands aside, serves the same ports without one. No release had this.

**Fix.** The observer starts where every kind of node is made, in `setup.open`. A tracer that accepts nil would have mended the calls, and left the console's slow calls to panic.

**Test.** `steadyhand.TestAReplicaThatWaitsToBeCalledRefusesCallsAndDoesNotPanic` fails without the fix.
