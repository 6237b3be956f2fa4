# B2482: a power cut just as a swap ends still counts the former voter's disk (open)

**Who found it.** A fresh seed of `TestSeedsWithSwaps`, 276835993948091. It has not been shown on real processes.

**How it shows.** Of three voters, one has just taken the vote of a fourth. Within a millisecond of the leader's committing that, all three lose power. Then one of them and the former voter come back with empty disks.
The cluster waits for an operator, although only a minority of its voters has lost a disk. Nothing was lost or answered wrongly.

**Cause,** from the trace. No surviving disk says that the swap's last change was committed. So the replicas go by the roster before it, which has four voters, and two of those are empty.

**Not tried:** any fix, or whether 0.6.0 has it too. The two sound disks hold that last change, so they might count the voters by it. That changes a rule for safe elections, and needs the model first.

**Test.** `sim.TestAPowerCutAsASwapEndsNeedsNoDiskOfTheFormerVoter` is that seed, and is expected to fail. A change of timing may take it elsewhere.
