# B905: a JSON watch from a rounded revision skipped events

**Found by** a review of assumptions about other software, and then shown on real processes.

**How it showed.** After a jump, revisions have 16 digits. lua-cjson writes 14, so a watch began up to 50 revisions late, with no error.

**Cause.** The JSON library takes `1.7994744000001e+15` for an exact integer.

**Fix.** The gateway refuses any 64-bit field of 10^14 or more whose last digits come only from an exponent: revisions, comparisons and lease IDs, at any depth, quoted or not.
A key or a name that looks so is left alone. A stream ends with the error, where the generated handler would only have stopped reading.

**What failed: a jump that Lua can hold.** Commit `52e6c738` counts every other microsecond since 2026, which has 14 digits until 2032, and outruns the fastest writes measured.
Clusters that have jumped need the long scale, and so does any that has a backup which `cae2f07e` may have restored. So only clusters founded at version 3 got the short one, as a bit in their state.
But `accept-risk` on empty folders has no state to ask. If it jumps long, a later restore of a short cluster's backup begins below it. If it jumps short, it begins below a long cluster's revisions.
Two scales therefore always let some later history begin lower, and the next commit took the short one out. Those with Lua's clients can restore with [an exact bump](b904-bump-ahead-of-clock.md).

**Cost.** After a jump, Lua's clients get an error until they send revisions as strings. A request that is not plain JSON is parsed once more.

**Test.** `steadyhand.TestNoJSONCallActsOnARoundedNumber`, at a replica and through a relay, fails without the fix.
