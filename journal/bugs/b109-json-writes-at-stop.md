# B109: A relay that was told to stop cut off the JSON writes that it had taken

**Found by** an independent reading of the code.

**How it showed.** With 64 writers and a SIGTERM, up to 43 writes were applied and their connections cut, in 4 runs of 4. A replica has the same code, but did not show it in 8 runs.

**Cause.** The servers of the native protocol and of gRPC waited for their calls. The HTTP server was closed at once.

**Fix.** It first has up to 3 s to answer the requests under way.

**Cost.** A client in the middle of a request can delay a stop by so long.

**Test.** `steadyhand.TestARelayThatStopsAnswersTheJSONWritesThatItHasTaken`, which fails without the fix.
