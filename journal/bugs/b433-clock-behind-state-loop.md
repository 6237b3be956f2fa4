# B433: a leader whose state loop had stalled committed writes, and logged no time

**Found by** two fresh seeds (`TestSeedsWithUsers` 910012900 at `2d7e67c`, and `TestSeedsWithChangingMembers` 85820148844928 at `a7af471`). Abandoned leases of 2 s lasted about 10 s.

**Cause.** A tick needs the last one applied. Since [the state loop](../state-loop.md) runs apart, a leader can go on committing without it, and other members answer those writes.
With one or two voters no verdict replaces it. In the seed that was traced it was restarted and elected again about once a second, and logged no tick in seven terms.

**Fix.** Clients' batches wait while the leader's state loop is over 100 ms late, as they did when there was one loop. Ticking without the state loop would be better,
but the consensus loop would have to keep the logged clock itself. That was not tried.

**Wrong guess.** At first this held only for one or two voters, since a larger cluster would replace such a leader. Three more seeds, of three and five voters, showed that amid other faults it may take seconds to.

**Test.** `sim.TestASoleVoterCommitsNothingWhileItsStateLoopStopsTheLeaseClock`, which fails without the fix. Both seeds pass with it applied to their commits.
