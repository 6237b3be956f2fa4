# B224: the member that carries a detour round a lossy link can be removed (open)

**Found by** an independent test of the fix for [B157](b157-remove-detour.md).

**How it showed.** Of three voters, the link between the leader and a follower lost 50 or 60% of its packets, or was down for 2 s and up for 0.4 s in turn. The third carried the detour,
and about 600 puts succeeded in 15 s. Its removal was accepted, and in the next 15 s at most 9 did. No data was lost. `93a7a42` does the same.

**Cause.** A removal counts a link as broken only if an end has heard nothing over it for the last 300 ms. The leader tries again for 2 s, so one good moment lets the removal through.
The routes distrust such a link for 16 times as long.

**Fix.** None, and none was run. The plain rule is to count a link as broken while either end routes round it. Two things stand in its way:

- Reports do not say whom a member routes round, so that needs a new field. Adding those to `Report.Unheard` would not do: the routes are chosen from it, so the two ends would keep each other's detour up for good.
- A detour outlasts a repair by 4.8 s, so a removal would be refused for seconds after the link is mended. `sim.TestAMemberThatCarriesANeededDetourIsNotRemoved` requires one that is asked for 1 s after to be accepted.

What is left to try is for the roll call to remember every link that was reported silent in the last 2 s.

**Cost.** None, as nothing changed. Before a removal, look in the members' logs for "a link is down, and messages take a detour".

**Test.** `sim.TestAMemberThatCarriesADetourRoundAFlappingLinkIsNotRemoved` is expected to fail.
