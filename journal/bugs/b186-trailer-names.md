# B186: names of trailers or parameters took a replica far beyond its budget

**Found by** an independent test of the fix for [B31](b31-json-memory.md).

**How it showed.** 12,000 anonymous requests, each with one `Trailer` header of 4,100 names and an unfinished body, took a replica with a budget of 1 GiB to 7.4 GiB. As many probes with 3,900 parameters took it to 2.5 GiB.

**Cause.** B31's fix counts lines. These names are all on one, and each becomes an entry of a map too.

**Fix.** A request with over 100 of them gets 431 on every path, and its connection is closed without waiting for the body. Trailers that come after a body, named or not, are dropped as they are read.

**Cost.** None.

**Test.** `ports.TestNamesOnOneLineAreNotKeptEither` fails without the fix.
