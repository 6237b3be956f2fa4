# B2343: a follower that was paused fell further behind

**Found by** an independent test of a replica at its limits.

**How it showed.** Clients wrote 42 MB/s, on disks that were stated to take 125. A follower was paused for 8 s, and 30 s later lacked 9 s of writes. At full size, replicas that had mended were still behind when the next fault came, and commands failed.

**Cause.** A donor's reads of its log waited for the disk's owner, even when the kernel had the pages cached, and their floor was a flat 30 MB/s. Two laggards could also share one donor while another follower stood idle.

**Fix.** [One demand](../catch-up-demand.md), which every brake takes as its floor. Cached reads are free, laggards take different donors, and `status` says when a catch-up is not gaining. The same case was then level after 3.0 s, on a busy machine.

**Cost.** On a full link, a catch-up has its share at once, and not after 30 s. With two laggards on links of 1 Gbit/s, simulated p99 is a few milliseconds higher while they catch up. Reports and pieces each gain a field, which older programs ignore.

**Tests.** `scenario.TestAPairThatHasMendedIsBackInTimeForTheNext`, `scenario.TestAFaultIsMadeUpInHalfItsTimeThoughAnotherFollows`, `sim.TestStatusSaysWhileACatchUpIsNotGaining` and `linkowner.TestACatchUpGetsItsDemandUpToHalfOfAFullLink`.
