# B553: a backup could not outrun writes that came in bursts

**Found by** saving a backup under 60 MB of writes a second, sent as eight values of 256 KiB at a time, on a very busy machine. After 88 s it failed as slower than the writes.
Whole checkpoints lagged in the same way, and at `861b0a1` and `e153f93` none ended until the load did.

**Cause.** A copy earns one and a half times what is written, but kept only one payment, or one chunk's worth. It has no turn between entries that are applied together, so most of a burst's pay was lost.

**Fix.** It may be owed 16 windows, which is 32 MiB. That lapses when it has been idle for a second, so a new copy begins with no burst of its own.

| One member, 70 MB a second, 50 MiB of history; the three ran side by side | Three backups, s |
|---|---|
| Before | failed, failed, 2.9 |
| With the fix | 23, 23, 4.7 |
| With no budget at all | 18, 14, 6.0 |

**Wrong guesses.** The first trials, with one window and with larger chunks, gave up after 20 s, and so showed nothing. On that machine the reader took only 35 MB a second, even with no budget.
A backup then ends only after the replica has begun to spool it, and its file was up to twenty times the history.

**Left open.** With the fix, a backup from one of three members still failed after 66 s, at 50 MB a second, while the machine had three times as many threads ready as cores. Two more, with half the history and in a later run, took 1.1 s each.
The likely cause, not traced, is that a backup makes one chunk for each round trip to the state loop. A catch-up makes several (`state.ExportRun`), and that is the next thing to try. No test shows this yet.

**Not measured:** what the saved pay does to a donor's p99 on a quiet machine.

**Test.** `background.TestACopyOutrunsWritesThatComeInBursts` fails without the fix.

## One chunk a round trip

The simulator confirmed that cause. A backup now makes up to eight chunks in a step, as its budget allows. `sim.TestABackupOutrunsBurstsThoughItsReplicaIsBusy` fails with one. The overloaded run was repeated much later, with three members, 39 MiB a second and a load of 93 on 32 cores: three backups of about 400 to 550 MiB took 8.6, 3.5 and 3.0 s.

More of a backup now waits in memory, so a small one could end after its reader had lost the right to it. `TestABackupEndsWhenItsRightDoes` caught that, and the right is checked once more at the end.
