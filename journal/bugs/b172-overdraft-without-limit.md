# B172: unread responses of writes took memory without limit

**Found by** an independent test of the fixes for [B8](b08-refused-but-applied.md) and B125, which caused it.

**How it showed.** At 1 GiB, gRPC transactions that each put 1.4 MB and read 5.5 MB, and whose responses were not read, took a replica past 2 GiB.

**Cause.** Room for one value was taken as leave to cost that much *beyond* what is free, which is four times the request. The call's promise seemed to cover it, so nothing was set aside. The response was then forced into the
overdraft, which gave the promise back for the next.

**Fix.** A write's whole cost, the free part included, stays within the room that it has (`store.ResultSizes`). The same script peaks at 177 MiB, and one like it over JSON at 353.

**Cost.** While room is short, a large request that returns more than its free cost waits for the full 8 MiB.

**Test.** `replica.TestAWriteThatIsNotCostlyWaitsForRoomToo`, whose last case is this one.
