# B1765: one donor's trickle made every other useless donor cost seconds

B1766 and B1767, below, were fixed by [a race between donors](../donor-race.md), which also replaced every rule on this page, and the tests that it names.

**Found by** a fresh seed of `sim.TestSeedsWithUselessDonors`, 170941835300166, at commit 82e278f1. It has seven replicas, all useless as followers, and a network that goes on losing messages.
One replica was not serving 30 s after the last fault. Later commits shift the timing, so the seed shows this only at that commit.

**Cause.** Bytes of an abandoned stream put off the deadline of the next, since that may be queued behind them ([B1510](b1510-useless-donor.md)). One donor trickled for 45 s, so no other ever seemed silent, and each cost 2.25 s.
The trickle's last piece raised one wait to 10 s. That doubled to 20 s because the next donor, the leader, had failed earlier. The 20 s outlived the copy, and were then spent on single lost pieces until the leader changed.

**Fix** (`catchup/trial.go` and `stream.go`).

- Once another peer has answered a later fetch, the trickle is shown to be in nobody's way, and hides nothing.
- Until then, one follower whose silence was hidden fails them all, so the leader is asked next however many there are.
- A new leader is due for a trial at once, though it failed as a follower. In this seed that failure would have stood for 44 s.
- The last piece of a stream is no sign of more to come, and a stream that reaches the head resets the wait. The wait does not double on the way to the leader.

**Each step**, replayed at 82e278f1. Every change also alters the rest of the seed's story, so these times are only a guide.

| Rules | Result |
|---|---|
| The last one alone | The seed still failed, on another replica, and one copy took 24 s. |
| With the first two | All had been confirmed by 18.8 s, of which faults took the first 5. |
| All four | All had been confirmed by 16.3 s. |

**Fresh seeds.** Before the fix 4 of 2,000 failed, and with these four rules 2 of 7,200 (153246163276523 and 129292380632757). In both, the tail of a fast stream arrived just after the change of donor, and a long wait followed.
So a fifth rule lets only pieces that come after the failed trial prolong the wait.

**Not built.** A donor could answer a repeated fetch with an empty piece, which would reveal a lost one at once. That changes what peers send, and does nothing about a silent donor.

**Cost and limits.** The leader may give a catch-up that an untried follower could have given, for 5 s. Followers that each trickle bytes of their own still cost 2.25 s each, since they look just like a narrow link of the replica's own.

**Tests.** `catchup/trial_test.go` has a story for each rule, and each fails without the fix.

## B1767

One lost message puts the leader behind every useless follower.

With the five rules, 1 of 12,000 consecutive seeds failed (106124, at 7cbf0357). The leader was giving a copy at full speed, and one piece was lost. Its failure then stood for 5 s,
in which two followers that trickle were due again. They and a third held the replica for 17 s.

**Tried, and undone.** [A patch](../data/leader-asked-again.patch) let a leader's silence or refusal stand for one trial only. In that seed the replica was then confirmed at 12 s. Of 2,000 other seeds, recovery took over 10 s in two before and in one after.
But `scenario.TestALimitThatIsNoLongerSharedKeepsNoLeader` failed with it, and passes without: a leader with a narrow link was no longer replaced within 4 s. The cause was not traced. Probably laggards went back to that leader sooner.

**Test.** `catchup.TestALeaderThatLosesAMessageIsNotLeftForFollowersThatTrickle`.

## B1766

A piece of an abandoned trickle that comes after a donor has failed its trial looks like a queue on the replica's own link. So a silent donor is then awaited for 10 s.
Seed 94802607858293, at 7cbf0357, had several such waits on two replicas in turn, and missed the limit of 30 s. So a run of fresh seeds can fail on this family. The seeds and their limit are unchanged.

No fix was tried, since each rule here has bred the next. With B1767, about 2 seeds in 15,000 have failed. **Left to try:** ask the next donor for one small piece *while* waiting, and keep whichever answers first. That would tell the two cases apart by evidence,
and could replace `flowing`, `drain`, `overtaken` and `passOverFollowers`. An owner of the link that knows its rate would also know whether the narrow link is its own.

**Test.** `catchup.TestAnyMixOfUselessFollowersCostsOneShortWaitEach`.
