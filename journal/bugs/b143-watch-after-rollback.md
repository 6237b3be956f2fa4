# B143: after every folder was put back from a copy, new watches missed events

**Found by** an independent test of a second fix for [B24](b24-watch-shows-own-write.md), which caused it.

**How it showed.** A client had seen revision 502. Every member was started from an older copy of its folder. The client's next watch got none of 20 events, and no error.

**Cause.** The client kept its highest revision until the history's name changed, and an old folder has the same name.

**Fix.** That second fix was undone. The client now checks its revision with a linearizable read, if a replica is behind it.

**Cost.** See B24.

**Test.** `client.TestAWatchMissesNothingAfterTheClusterHasGoneBack`.
