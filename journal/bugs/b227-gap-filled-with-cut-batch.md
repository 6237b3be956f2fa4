# B227: a follower that asked for a batch could be sent it without its writes

**Found by** a fresh seed of the simulator.

**How it showed.** A follower warned that its copy of a batch differed from the leader's. The entry's checksum caught it, and the entry was sent again whole, so nothing was lost.

**Cause.** Since the fix for B153, a batch that reaches the leader twice can be in one entry both whole and with only its renewals. Asked for that batch, the leader sent both.

**Fix.** It sends only the longest.

**Cost.** None.

**Test.** `replica.TestABatchThatIsLoggedWholeAndCutIsSentOnlyWhole` asks for such a batch. `sim.TestAGapIsFilledWithTheWholeBatch` replays the seed, though a change in the simulator's timing may take the case out of it.
