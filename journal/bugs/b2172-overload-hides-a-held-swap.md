# B2172: status did not say that an overload held a swap back

**Found by** having the lab record why a slow voter keeps its vote. In a run with no swap at all, it recorded nothing. No release had swaps.

**Cause.** `status` gave a reason only for a voter that was due, and [no time counts during an overload](../standbys.md#when-to-swap). So under a lasting overload no voter became due.
The reason "the cluster is overloaded" could show only for a moment, and the alert `SteadyhandSwapHeldBack` never fired for it.

**Fix.** The reason is also given for a voter whose verdict has stood for the whole delay, while the cluster is overloaded. When swaps begin has not changed.

**Test.** An overload has since [ceased to hold swaps back](../standbys.md#when-to-swap), and `scenario.TestAnOverloadHoldsNoSwapBack` requires the swap.
