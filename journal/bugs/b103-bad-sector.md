# B103: one unreadable page made a replica exit at every start

**Found by** an independent test of the core.

**How it showed.** With one page of its checkpoint or its log giving `EIO`, a follower exited at every start. The same page full of rubbish was repaired from the others.

**Cause.** Recovery passed read errors up on purpose, because one may pass, and damage was cut off for good.

**Fix.** Since [B20](b20-damaged-folder.md) a start cuts nothing off until the others have the data, so that reason is gone. Recovery reads zeros for such a page and reports the file as damaged,
even where zeros would pass for a torn write. That holds for the identity file too. A bad file of the log is replaced, and never used again as a spare.

**Cost.** A read error that would have passed now costs a catch-up. In a cluster of one it takes another start.

**Test.** `storage.TestAnUnreadableSectorIsDamage`, for every sector of every file.
