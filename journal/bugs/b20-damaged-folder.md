# B20: one start without a sound base destroyed the intact files

**Found by** an independent test of suspicions raised by reading the code.

**How it showed.** A replica was started once while its base checkpoint was absent, or had a flipped bit. It said that it waited for an operator, but had
already removed the increments and the log. With the file put back, a cluster of one had 189 of 460 keys.

**Cause.** `storage.Open` cut the folder down to what it could recover, before anyone had decided that the rest was not needed.

**Fix.** `Open` alters nothing in a damaged folder, whichever file is at fault. The cut is made by the first record or checkpoint, and a replica writes neither until
there is a leader, which has every acknowledged write, or an election, which needs most disks to be whole or the risk to be accepted.
The replica's two unasked writes are gone: the term that marks a lost disk is now part of what `Open` returns, and a checkpoint that is due waits.
Nothing has to remember the damage meanwhile. The next start finds it again, or finds the folder whole, which is then true.

**Cost.** None. After a repair the folder is as before, with one `damaged-checkpoint` or `damaged-log` kept [while there is room](b127-damaged-file-kept.md).

**Test.** `storage.TestAFileThatIsPutBackAfterAStartLosesNothing`, for every file of a folder, and `sim.TestDamagedDisksAreLeftAloneWhileTheyWaitForAnOperator`.
`storage.TestDamageSurvivesACrashInRecovery` required that `Open` alone clear the damage, which was the bug. It now makes the first write too, by the log or by a checkpoint, and checks the same.
