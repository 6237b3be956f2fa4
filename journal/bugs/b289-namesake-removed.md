# B289: a fix let `member replace` remove the newcomer, and was undone

**Found by** an independent test of the fix for [B278](b278-replace-by-namesake.md), which caused it.

**How it showed.** `member replace c c` was run again with the old member's URL, by mistake. It removed the healthy newcomer and exited with 0, even when the old member was dead.

**Cause.** Of two members with one name, it took the one at `--peer-urls` for the newcomer.

**Fix.** It refuses to guess, as before, and asks for the ID.

**Test.** `steadyhand.TestAReplacementByANamesakeGoesOnOnlyByID` fails with the undone fix.
