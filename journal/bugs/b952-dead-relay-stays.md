# B952: a relay whose machine had died made `status` fail for good

**Found by** an independent test of the operator's tools.

**How it showed.** After 385 s `status` still called the relay silent and exited with 1, which blocks the first step of an upgrade.

**Cause.** Only a relay whose connection had ended was forgotten, and a dead machine ends none.

**Fix.** Any relay is forgotten after five minutes of silence. Its next report lists it again.

**Cost.** A frozen relay too stops spoiling the health after five minutes, as the manual says.

**Test.** `native.TestRelaysAreJudgedAndForgotten` required the bug in its last step. It now fails without the fix.
