# B1131: after a plain restart, kept results got every start killed

**Found by** an independent test of full disks and memory limits.

**How it showed.** Three replicas in 512 MB held 100 MB of data, and the full 64 MiB of results for retries. They ran in 382 MiB. After a restart under the same limit, all were killed at each of five starts. Results age only in a running cluster.

**Cause.** Each checkpoint file ends with all the sessions and results. An import collected those in one growing slice, and then built them beside both that slice and the last file's. That is three copies, and five more of garbage. A catch-up did the same.

**Fix** (`Importer.takeSmallState`, `codec.Decoder.Add`). The old sessions and leases go when the first part of the new arrives, since the store is of no use until the last. The parts are kept apart, and each is let go as it is decoded. So there is one copy at any time.
No format changes. The nine starts of the same case then took 354 to 372 MiB. Since that run, the runtime's limit also follows the store during a start, where it took it for empty.

**Cost.** None is known. A replica's count of leases is zero during the end of a copy.

**Tests.** `store.TestAnImportHoldsTheKeptResultsOnce` fails without the fix. `codec.TestDataInPiecesReadsAsItDoesWhole` and `codec.TestAPieceThatHasBeenReadIsLetGo` have the decoder.
`store.TestASmallStateOfAnySizeCanBeReadBack` no longer pads the slice that is gone; its counts still pass a gigabyte.
