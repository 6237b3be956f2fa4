# B191: `status` called a cluster healthy while an added member had never started

**Found by** an independent test of the operator's tools.

**How it showed.** The member's row said "no news", but the command exited with 0, which is to mean that every member serves.

**Cause.** Only a member that had once been heard could be found silent.

**Fix.** One that has never been heard is a finding too.

**Cost.** None.

**Test.** `survey.TestReports`. Its case "a learner that never started" required the wrong answer, and now requires the finding.
