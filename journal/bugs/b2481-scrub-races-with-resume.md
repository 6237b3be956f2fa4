# B2481: a round of checks could begin while the log was being resumed

**Who found it.** The race detector, once, in `steadyhand.TestTheRunThatAMoveLeftBehindMakesNoQuorumAfterAPowerCut` on a very busy machine.

**Cause.** A folder that may not be altered yet resumes its log at its first write, which can be seconds after the start. That builds the list of segments under one lock, and the first round of checks read the list under another.
No harm was seen: a round that missed a segment would have found it the next time.

**Fix.** A round takes both locks to read the list.

**Test.** `datadir.TestARoundMayBeginWhileTheLogIsResumed`, with the race detector.
