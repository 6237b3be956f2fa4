# B278: `member replace` by a namesake could not be run again

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace c c` was interrupted, and run again after the newcomer had started. It failed with "2 members are called c".

**Cause.** The name then fits both members. The error says to give the ID, but the help said only to run it again.

**What was done.** A fix that left out the member at `--peer-urls` [could remove the wrong one](b289-namesake-removed.md), and was undone. The refusal stays, and the help now says to give the ID.

The same test found that a member which has been moved, but not restarted, still counts as working, where the documents said that it does not. It does work, since [B81](b81-deaf-member.md), and the quorum was never lost in 30 runs. The documents now say so.

**Test.** `steadyhand.TestAReplacementByANamesakeGoesOnOnlyByID`.
