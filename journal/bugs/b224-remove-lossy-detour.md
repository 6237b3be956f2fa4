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

## Short outages

An independent test then had the removal accepted beside a link whose outages last half a second. Puts fell to a third or a half, and waited 0.57 s at most.
A detour begins only after 600 ms of silence, so such a link was seldom routed round.

**Fix** (`detour.Table.Unreliable`). The time for which a link is silent beyond 300 ms, while a third replica reaches both ends, is added up until it has been whole for 4.8 s.
Once the sum would have begun a detour, the link counts as broken for a removal. The routes are as they were.
On real processes, with outages of 0.45 and 0.5 s, `a21ef85` accepted the first request. Now all 16 were refused, whether the leader or a follower was to go.

**Cost.** The wait of up to 4.8 s also follows such outages. A leader that is to be removed does not know of them, and may hand over before its successor refuses.
The lead is then at one end of the bad link, which slows the clients of the other end until it is moved.

**Test.** `sim.TestNoRemovalLeavesAQuorumOnALinkWithShortOutages` and `detour.TestShortOutagesAddUpOnlyIfTheyComeTogether`.

## Outages that are too short to be silence

Beside outages of 0.25 s the removal was still accepted: puts then fell by half, and waited 0.55 s at most. A lower limit on silence would not do, since a busy machine's pauses look the same.

**Fix.** Links have since been timed, and compared with the way through a third replica, which tells a link's fault from a machine's. A link that is slow by that measure also counts as broken for a removal,
for 4.8 s after its probes have gone unanswered for 100 ms more than twice its latest round trip. A steady delay does not count, nor does a member that pauses.

**Cost.** The same wait after a repair. Outages of under about 0.1 s, or too rare to make the link slow, still bar nothing.

**An independent attempt to break it** found nothing in removals beside flapping links, pauses and loss.

**Test.** `sim.TestNoRemovalLeavesAQuorumOnALinkWithVeryShortOutages`, and `sim.TestNeitherASteadyDelayNorAPausingMemberBarsARemoval` for the cost.
On real processes, with outages of about 0.2 s twice a second, `cae2f07e` accepted the first request. Now four of four were refused, and one with no outages was accepted.
