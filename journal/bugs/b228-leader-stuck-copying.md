# B228: a replica that was elected while it copied the state could wait for ever

**Found by** a fresh seed of the simulator.

**How it showed.** One of three replicas had begun to copy the state when another lost its disk and the third restarted. It was elected, and 30 s after the last fault none served.
On real processes: two disks of three were lost amid the third's copy, and after `accept-risk` the third led and nobody answered.

**Cause.** Nothing ended a copy but a donor. The leader's log was the best, and its peers were behind the entries that it had in memory. They could get the state only from it, and a replica gives none while it copies.

**Fix.** A leader needs no copy, since its disk has all that is committed.

- If no state has come yet, it gives the copy up and applies its log.
- Otherwise the store is no longer whole. If for 3 s no peer is far enough on to be a donor, the replica reads its data folder again, in the same process.
  One that was confirmed stays so, as with `--trust-disk`, since it has held the folder throughout. Otherwise the next election would need every member.

That also ends a wait that [the simulator's notes](../simulator.md) had only reasoned about, where every replica with a whole state is lost while the others copy.

**Cost.** In the second case the cluster waits for those 3 s, a start and another election. If the first election rested on `accept-risk`, that must be given again.
A replica that has given up its checkpoints to make room for the copy has no state to go back to, and still waits for a donor.

**Test.** The scripts `elected-before-copy-arrives`, `elected-amid-copy` and `elected-amid-copy-by-bare-majority`. `sim.TestALeaderThatIsCopyingTheStateDoesNotWaitForEver` replays the seed.
