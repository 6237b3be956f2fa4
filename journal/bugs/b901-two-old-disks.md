# B901: two old disks elected a leader, though their records said that they were old

**Found by** an independent test of replication, on real processes.

**How it showed.** Two of five got back folders from when they were the only voters, and were cut off. Both logged that the folder was an older copy, and then served a stale linearizable read and acknowledged a write that was lost.

**Cause.** `unanimousVoters` heeded the record only for a sole voter.

**Fix.** No unanimous election is held while any voter's record knows of a committed entry that no voter holds ([the rule](../evidence-of-a-later-cluster.md)). Two more of its kind went with it:
an old sole voter forgot a peer's call at its next start, and an emptied founder heeded its record for only 10 s.

**Cost.** To found a cluster again where one had grown, at the same path and with no reboot, takes `steadyhand init`. A candidate that runs the previous program ignores its voters' doubts.

**Tests.** `sim.TestSeedsWithEvidenceOfALaterCluster`, `sim.TestAnOldDiskRemembersThatItWasCalled` and `sim.TestAnEmptiedSoleFounderWhoseRecordShowsPeersWaitsForThem`. Each fails without the fix.

**An independent attempt to break it** found five more ways past the rule. One became [B1023](b1023-three-former-voters.md). The rest are fixed, and each test fails without its fix.

| What went on alone | Test |
|---|---|
| Old disks beside an emptied member, whose record was ignored once any peer had a log | `sim.TestAnEmptiedMembersRecordSpeaksAgainstOldDisks` |
| Two old disks that had each started by itself, and then rebooted | `sim.TestAnOldDiskIsMarkedThoughTheOtherIsDown` |
| A trial's folder, beside the record of a cluster that was founded after it | `sim.TestATrialsFolderDoesNotServeBesideTheClustersRecord` |
| An old sole voter, whose learner had later writes | `sim.TestASoleVoterHeedsALearnerThatIsAhead` |
