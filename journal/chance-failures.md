# Chance failures in the stages unit and race

**The problem.** Continuous integration runs once, on a full machine whose host may pause it. Twice in a row one test failed by chance, the second time for [B2100](bugs/b2100-rest-ended-early.md), which shows in about one run of a hundred. A few green runs say little about such a test.

## Findings

[test-changes](test-changes.md) has each change.

| Test | Cause | Whose fault |
|---|---|---|
| `peer.TestFlushingNeverBlocksAndKeepsTheOrder` | A frame that takes 2 ms to arrive brings a notice, which the test took for a repeated message. | the test's |
