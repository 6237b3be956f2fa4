# B224: the member that carried a detour round a lossy link could be removed

**Found by** an independent test of the fix for [B157](b157-remove-detour.md).

**How it showed.** Of three voters, the link between the leader and a follower lost 50 or 60% of its packets, or was down for 2 s and up for 0.4 s in turn. The third carried the detour,
and about 600 puts succeeded in 15 s. Its removal was accepted, and in the next 15 s at most 9 did. No data was lost. `93a7a42` does the same.

**Cause.** A removal counted a link as broken only if an end had heard nothing over it for the last 300 ms. The leader tries again for 2 s, so one good moment let the removal through.
The routes distrust such a link for 16 times as long.

**Fix.** The leader also counts each of its own links as broken while it routes round it. If such a link has worked ever since the request came, the request is not refused, but waits for the detour to end.
Where two voters remain, the leader that logs the removal is one of them, so no report had to change.

On real processes, with half of the link's packets lost or with the flapping above, `bf228cc` accepted the first or third request. Now all 16 were refused, whether the leader or a follower carried the detour, and one made 1 s after the repair was accepted.

**Cost.** A removal that is asked for just after such a link is mended waits up to 4.8 s, which is close to `etcdctl`'s timeout. A link between two followers is still judged by their latest reports.
That matters only where three or more voters remain, and the leader's own links do not reach a quorum of them. A link that stays up for over 4.8 s at a time counts as mended.

**Test.** `sim.TestAMemberThatCarriesADetourRoundAFlappingLinkIsNotRemoved`.

**Limits.** An independent test had the removal accepted beside a link whose outages last half a second. Puts then fell to a third or a half, and waited 0.57 s at most.
