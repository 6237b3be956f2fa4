# B730: shed history spread to another replica, which diverged

**Found by** reading the change that lets a start shed history, in an [independent check](../storage-and-history-check.md#catching-up-from-a-disk-and-starts).

**How it showed.** Three replicas had 700 MB of history. One restarted in 600 MiB, shed the oldest values, and waited. A second, with all its memory, was emptied, and copied its state from the first, since a follower is the preferred donor.
So two of three did not serve. A transaction then put a key and read 20 MB at an old revision. The leader refused it for its cost. The second replica found those values empty, and ran it.
After a compaction it served, called itself healthy, and **answered linearizable reads with the key that had been refused**. No majority was left to outvote its hash. The first did the same once restarted with all its memory, from its own new checkpoint.

**Cause.** The guard against such a read, and the leader's trim, knew only what this run had shed. Checkpoints and copies pass on hollow records, but passed on neither of those. A replica's own restart lost them too.

**Options.**

- Write no checkpoint while anything is shed. The wait can last hours, and the log would fill. Not built.
- Let such a donor refuse. The receiver would ask the same follower again, and a leader that lacks history must give it, or it may never commit the trim. Not built.
- **Chosen:** the guard and the trim go by every hollow record, and the guard is consulted after a replay too. Lean checkpoints cannot trip it, since a past read makes them be given up.
  A report says that its sender lacks history, and a copy avoids that peer unless the leader lacks it too, or there is none. `/health` now says what such a replica waits for.

**Tests.** `store.TestACopyOfAShedStoreKnowsWhatItLacks` and `catchup.TestACopyAvoidsADonorThatLacksHistory` fail without the fix. On real processes the emptied replica now serves, and agrees with the leader. The small one refuses, also after a restart.

**Left.** If a waiting replica has saved hollow records before such a transaction comes, its folder has to be emptied. A salvage from that folder is refused, and asks for the others: `salvage.TestASalvageRefusesAWriteThatReadHollowHistory` fails without that.
