# B2317: a salvage brought back a refused put, and did not list it

**Found by** an independent test of salvages, on real processes.

**How it showed.** Two puts raced for the last key of a prefix's quota, and the salvage left out the winner. The loser then existed, with the winner's revision, and the list was empty.

**Cause.** Only the whole store's quota made a write count as one that may have been refused. The revision that it took cancelled the one that was omitted.

**Fix.** So does a prefix's quota, if any key under that prefix may differ from the first run.

**Cost.** The list may name writes under such a prefix that had room to spare.

**Tests.** `salvage.TestAWriteThatAPrefixsQuotaRefusedIsListed`.
