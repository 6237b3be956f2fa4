# B2432: a restart forgot how far a peer had got

**Found by** asking which parts of [B1730's remainder](b1730-restored-process-runs-on.md#what-is-left) its proof covers. It was shown in the simulator only.

**How it showed.** Of three, one had heard a second get past a write that it lacked itself. The leader died, the first restarted, and the second was restored with its memory. The two elected a leader, and the write was lost.

**Cause.** The furthest position that each peer had reported was kept only in the process.

**Fix.** It goes into the machine's record too, at most 100 ms late, and the next process begins with it. The rule that uses it is unchanged.

**Cost.** About 30 bytes of the record for each peer. Release 0.6.0 ignores them.

**What is left** is [B1631](b1631-restored-with-its-memory.md#what-no-rule-can-do): the peers never heard the lost life, heard it only in their last moments, or have rebooted.

**Test.** `sim.TestARestartedPeerStillKnowsThatAMachineHasGoneBack` fails without the fix.
