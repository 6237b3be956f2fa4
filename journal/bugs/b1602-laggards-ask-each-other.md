# B1602: laggards asked each other for ever

**Found by** a simulator seed with users, after [B1510's fix](b1510-useless-donor.md), which caused it. It was in no release.

Three replicas of seven were restarted, and stood at one index. Each of the four that were ahead refused them once, and so failed its trial.
A peer that had not failed outranked any that had, so the three then asked only each other. Each answered at once, with no entry. That neither
failed a trial, since the donor changed with each fetch, nor passed one, which is when old failures are forgiven. They were still at that index 30 s later.

**Fix.** Among unsuitable peers, one that has applied no more than the asker comes last.

**Not chosen.** To fail a donor for an empty answer. Near the end of the log a sound follower often has nothing new, and the load would move to the leader.

**Test.** `catchup.TestLaggardsDoNotAskEachOtherWhileAnotherPeerHasMore` fails without the fix.

**An independent reading** (model-labelled, nothing was run) found no fault. A useless peer that is ahead is now preferred to a sound one that is not, but only until the sound one reports more. Among peers that are ahead, the order is unchanged.
