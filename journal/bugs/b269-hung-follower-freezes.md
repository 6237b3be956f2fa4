# B269: a follower whose disk was hung or full stopped applying, and its clients lost their leases

**Found by** an independent test of the core.

**How it showed.** One follower's file system was frozen, or filled, under 100 or 200 small puts a second. After 8,192 appends it got entries only in jumps, 5 to 10 s apart, but went on serving.
Renewals sent there were answered at the next jump. Of etcd's Go clients that only held a session, up to a third of those with every endpoint lost it, and all of those with that replica alone.

**Cause.** Raft sends a follower no more than `windowAppends` that it has not acknowledged, however small they are. The leader told it to fetch instead only once it lacked over `BatchBytes`. Until then nobody sent it entries.

**Fix** (`replica/laggards.go`). A follower that is `laggardAfter` behind also fetches, however little it lacks, if Raft is keeping committed entries from it and its disk is slow.
On real processes it then stayed about 0.1 s behind, and none of 28 sessions ended, with the disk hung or full.

**The same with a short disk.** A replica [takes no entries](b45-small-disks.md) while its log crowds a checkpoint, or while `BacklogBytes` wait for its disk. It served all the same, until it was beyond the leader's tail, which light load takes hours to bring about.
With 5 MB free, 6 of 18 such clients with every endpoint lost their leases. Now it stops serving once that has lasted 1.5 s while a quorum goes on without it (`noteLeftBehind`), and so sends its clients away. None of 18 then lost a lease of 5 s.
It serves again when it takes entries, or the quorum needs it. A first version began the 1.5 s again whenever it could have taken some, as it can for a moment when a failing checkpoint fills the disk.

**Cost.** Such a replica is unready, treats its watches as any that is catching up does, ends its backups, and refuses serializable reads, which it used to answer from its old state. Clients with no other endpoint still lose their leases if it lasts, and their calls fail even if it does not ([B295](b295-brief-stall-fails-calls.md)).

**Test.** `sim.TestAFollowerWithAHungDiskKeepsUpUnderLightLoad`, `sim.TestAShortDiskThatTakesNoEntriesStopsServingUntilItDoes` and `sim.TestAShortDiskThatIsFullForMomentsStopsServingToo`.
