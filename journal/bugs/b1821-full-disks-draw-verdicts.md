# B1821: equally full disks drew verdicts, and a change of leader

**Found by** the same scenario as [B1820](b1820-window-runs-away.md).

**How it showed.** "fsync takes 297 ms against 2.1 ms on its peers", of the leader and one follower, although all five disks were alike.

**Cause.** A full disk's syncs are long and short by turns. A disk was compared with a quorum's *latest* syncs, and three were sometimes short together.

**Fix.** If a quorum's syncs have taken over 100 ms in the last second or two, twice that is no fault. Shorter ones excuse nothing, so a slow disk among healthy ones is found as soon as before.

**Test.** `health.TestFullDisksThatFallBehindByTurnsAreNotSlow`.
