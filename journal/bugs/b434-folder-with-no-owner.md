# B434: the simulator demanded that a folder survive any number of flipped bits

**Found by** a fresh seed (`TestSeedsWithRanges`, 910010343, at `2d7e67c`). Within 3 s, flipped bits ruined both copies in one folder's identity file, and the start of its only log file.
The replica refused the folder, since its checkpoints could be anyone's, and said to empty it. The simulator allowed no operator.

**Tried: mend the worn identity file at once.** A damaged folder is left as it is until the replica first writes to it, which is why the bits added up.
[The patch](../data/b434-mend-identity-at-once.patch) failed three tests of `datadir`, rightly: after a crash the folder showed no damage, and claimed to be whole although it had lost data.

**Chosen.** The refusal is right, and the check was wrong. After that one error, on a disk with several flipped bits, the simulated operator now empties the folder.
Every promise is still checked to the end of the run. The same error after one bit or none still fails, now for a removed member too.

**Test.** `sim.TestAFolderThatNamesNoOwnerIsEmptiedAndLosesNothing`.
