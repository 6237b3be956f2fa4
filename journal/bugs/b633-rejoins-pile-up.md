# B633: a stalled leader's rejoin entries piled up

At `8f1d38b1`, 17,000 fresh seeds of each of six kinds were run, from 930000001 on. One of those 102,000 failed. Seed 930011022, with users, found a leader holding more log in memory than its limits allow. No answer was wrong.

The leader's state loop had stalled for 4.5 s. A restarted follower could not be confirmed, so the leader logged a rejoin entry for it every 100 ms. Those were limited by what was uncommitted, but not by what was unapplied.

Refusing them once the window is full could leave a stuck leader in place, since the follower whose vote would replace it needs that entry. So the wait between them is now at least as long as the stall so far, and their number grows with its logarithm.
`sim.TestAStalledLeaderLogsFewRejoins` counted 80 in 8 s without that.
