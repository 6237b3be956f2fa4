# B278: `member replace` by a namesake could not be run again

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace c c` was interrupted, and run again after the newcomer had started. It failed with "2 members are called c".

**Cause.** It looked for the old member among all of them.

**Fix.** It first leaves out the member at `--peer-urls`. The same command then carried on to the end.

The same test found that a member which has been moved, but not restarted, still counts as working, where the documents said that it does not. It does work, since [B81](b81-deaf-member.md), and the quorum was never lost in 30 runs. The documents now say so.

**Test.** `steadyhand.TestAReplacementByANamesakeCanBeRunAgain` fails without the fix.
