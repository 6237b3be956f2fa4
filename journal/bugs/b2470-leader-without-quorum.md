# B2470: a leader with no quorum overwrote a damaged majority

**Found by** an independent test of the operator's tools.

**How it showed.** Both followers of three were killed, and restarted with a damaged or missing file within a second, while the leader stayed up.
They gave up all that followed the damage and fetched from the leader, which could not admit them and stepped down. Putting the files back then did not help.
If that leader had just been deposed, the writes of the later term were only in the files that it overwrote: 40 acknowledged puts were lost, though no disk was.

**Cause.** [B20](b20-damaged-folder.md)'s fix spared a damaged folder "until there is a leader, which has every acknowledged write". Any peer that reported leading passed for one.
But a leader says so for up to two election timeouts after it has lost its quorum, and a replica that has lost its log has forgotten the term that would refute it.

**Fix.** An unaltered folder takes no entries, copy or checkpoint until a quorum of admitted voters reports the leader's term (`replica.leaderHasQuorum`).
A report counts only if it names this process, so all of them are later than its start. A leader of a later term that had used this folder would have had a vote from one of that quorum.
Waiting for the leader to commit an entry would show the same. It was rejected, since it needs state for each leader, and makes every repair wait for a tick.

**Cost.** A damaged or empty replica must hear a quorum before it catches up, and not only the leader. It could not have been admitted without that quorum, and detours carry reports past a broken link.

**Test.** `sim.TestALeaderWithoutAQuorumLeavesADamagedMajorityAlone` and `sim.TestADeposedLeaderLeavesADamagedMajorityAlone`. Both failed without the fix.
