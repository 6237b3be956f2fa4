# B902 and B903: a sole voter believed its disk against its flags

**Found by** an independent test of recovery, on real processes.

**How it showed.** A grown cluster's founder rebooted on a disk from before the growth, cut off, with flags that named three members. It read an old value, acknowledged a write and granted a held lock (B902).
A folder from a trial as a cluster of one, started as one of three founders, acknowledged writes alone (B903).

**Cause.** The flags counted only through the answers of the members that they name, and silence showed nothing.

**Fix.** A voter waits if its flags name at least as many strangers as voters, unless it has run with those flags, or its former members can account for the strangers ([the rule, and its limits](../evidence-of-a-later-cluster.md)).
Neither a record nor `--trust-disk` overrides that. The present members' call ends the wait, and it catches up.

**Cost.** A cluster of one whose operator tries to grow it by editing `--initial-cluster` stops, and says why, until the flags are put back.

**Tests.** `steadyhand.TestAnOldDiskWaitsForTheMembersThatItsFlagsName` and `steadyhand.TestASoleMembersFolderDoesNotServeAsOneOfThreeFounders`, which fail without the fix. `members.TestFlagsShowALargerCluster` has the flags that must still start.

**An independent attempt to break it** found that flags which could found no cluster, such as those with an even number of members, were not heeded. They now are, and the second test has that case.
It also found a cost: a member that is restored as a cluster of one waits while its flags still name three. That stays, since three members that were each restored alone by mistake look the same.
