# B102: `member remove` sent root's token in the clear

**Found by** an independent test of the operator's tools.

**How it showed.** Replicas advertised an `http` URL beside the `https` one, as they do when they listen on both. `member remove`, given only `https` endpoints, sent a hedged copy of the removal, with root's token, over a plain connection.

**Cause.** It adds the other members to its endpoints, in case only the one to be removed was given, and took every URL that they advertise.

**Fix.** It adds only URLs with the scheme of those given, and none that means the operator's own machine unless those given do. The client's own discovery already had that rule. No other tool dials an address that it was not given.

**Cost.** None.

**Test.** `steadyhand.TestARemovalNeverGivesUpTLSOrDialsThisMachine`.
