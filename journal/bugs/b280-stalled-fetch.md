# B280: after a brief loss of its network, a follower's catch-up stalled for 10 s

**Found by** an independent test of the core.

**How it showed.** Under about 10 MB/s of writes, two of five replicas were unplugged for 1 to 7 s. As they came back, two others were killed. The majority was healthy and connected,
but in 6 rounds of 15 it took no write for 9 or 10 s. Nothing was lost.

**Cause.** Since [B155](b155-far-catch-up.md), a piece is awaited for eight round trips. An unanswered probe counts by its age, so just after an outage a round trip seems as long as the outage was,
and the wait became `maxPieceTimeout`. It stayed so until a piece came. None did if the fetch was lost, or if an election made the puller drop it, which left its deadline standing.
The leader sends a laggard no entries, so nothing was committed meanwhile.

**Fix.**

- A fetch that is dropped leaves no deadline behind.
- The deadline comes forward as soon as the round trip proves shorter, and only a wait that ran out carries the round trip into the next.
- A piece counts as having taken no longer than it was awaited. A pause of the puller in mid-fetch used to make the next wait four times as long as the pause.
- A replica that has caught up forgets the wait, which the next catch-up used to inherit.

The same case then had no gap of over 1.4 s in 21 rounds.

**Tried, and not kept.** Limiting the round trip to a few times the donor's distance also ends the stall, but a follower whose paths have really grown then fails to catch up under load.

**Cost.** None was seen. A follower behind a narrow link learns again in each catch-up how long a piece takes.

**Test.** In package `sim`, `TestAFetchThatAnElectionCutsShortIsMadeAgainAtOnce`, `TestAnOutageDoesNotLengthenTheWaitForAPiece`, `TestAPauseDoesNotLengthenTheWaitForAPiece`
and `TestACatchUpDoesNotInheritTheWaitOfTheLast` each fail without their part of the fix. `TestAFollowerWhosePathsHaveGrownCatchesUpUnderLoad` passes with it and without, and fails with the limit that was not kept.
