# B36: an election that needed a distant member never ended

**Found by** an independent test of consensus.

**How it showed.** After a power cut, with one member of five 1.8 s away by round trip, there was no leader after 60 s. An election that
needed a disk with a sync of 1.5 s took 14 s.

**Cause.** Each campaign ended the last before the far vote came. The wait allowed only for slow disks, and began at 60 ms. The simulator
showed a second cause: when the distant member itself won, Raft deposed it after a second without answers, and it won again, for ever.

**Fix.** The wait allows for each needed voter's round trip as well as its disk, and its bound begins at 4 s. A leader that was elected
unanimously spaces its heartbeats by the quorum's round trip until its first commit. In the simulator the far member now costs 3.6 s, or 6.9
s if it is the candidate. The slow disk costs 6.8 s in place of 14.1 s, which is between four and five of its syncs.

**Cost.** When a needed voter is slow, a campaign whose messages are lost is repeated later than before: after three of that voter's delays.
At first that also kept distant members splitting the vote ([B120](b120-far-failover.md)).

**Test.** `sim.TestAUnanimousElectionWaitsForItsSlowestVoter`, whose distant cases never end without the fix, and
`sim.TestAnElectionBesideTwoWipedDisksTakesFewSlowSyncs`.
