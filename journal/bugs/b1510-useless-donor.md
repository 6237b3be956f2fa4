# B1510: a returning replica asked one useless follower for ever

**Found by** an independent test with unusual faults, on real processes.

**How it showed.** One read of a follower's log hung while its writes went on, or packets over 1,400 bytes were lost between followers. A replica that had restarted then stayed out for as long as that lasted,
though its link to the leader was sound. With two others of five down, no write completed in 30 s and every keep-alive ended.

**Cause.** The donor was chosen by its reports, and four separate rules noted what it really gave: a refusal stood for a second, but only among last resorts; "too old" was counted; a copy's rate was timed,
but only when a piece arrived; and silence or rejected data was not noted at all. A follower that looked healthy and gave nothing passed all four, and so the leader was never needed.

**Fix** (`catchup/trial.go`). There is one record for each peer, the result of its last *trial*. Trials run by the clock, for entries as for state, and a donor that gives under a sixteenth of what its path could carry has failed.
Silence, a refusal and rejected data only end a trial early. Followers that have failed come after the leader, and when all have failed they take turns, or the best is kept.
A failure is forgiven only while the catch-up is going well. So a round of useless followers ends at the leader however long each one takes to fail.

Two smaller things follow. A donor whose read of its log has hung for 2 s answers "too old", so that the state is copied even if every disk hangs. And a rejected chunk fails its donor, but a wrong hash at the end fails all who gave to that copy.

**What failed on the way.**

| Tried | Result |
|---|---|
| Failures that lapse by time alone | Not built. The wait for a silent donor doubles, so with six followers the first has lapsed before the last has failed, and the leader is never reached. |
| One threshold, a sixteenth of the idle pace | A follower 500 ms away failed each donor during TCP's slow start, and did not catch up in 30 s (16 s before, and now). The threshold now allows for the window and the distance. |
| Leaving a failed donor after 2 s, whatever is on its way | Behind its own link of 2 kB/s, a replica abandoned each stream, whose bytes then delayed the next. It had applied 1 entry of 518 after 30 s. While any piece arrives it now waits up to 10 s, which gives the same progress as before. |
| Taking any piece for a sign of that, even an empty one | In seed 5135 another donor's trickle hid a lost fetch, which was then awaited for 10 s and for 20 s. Only entries and state count. |
| Doubling that wait at each change | Three trickling followers took 14.9 s to get past. It now doubles only once all have failed, or if the small state is lost: 6.9 s. Seed 5963 showed that it must not double for a donor of which no byte came. |
| Letting the leader's failure stand as long as a follower's | In seeds 5947 and 6029 one lost message failed the leader, and the replica stayed with trickling followers. The leader is now tried again after 5 s, and first. |
| Counting the silence of a donor that had restarted | The replica went to the leader for entries, where it used to copy, and a test with a full disk failed. That silence is not the new process's fault, and is not counted. |

**Cost.** A replica whose own link or processor is the limit fails every donor. It then tries the leader once in 5 s, and keeps it only if it gives twice as much as a follower.
A donor that trickles costs 2.25 s, or about 10 s if whole pieces arrive, before the next is asked.

**Tests.** `sim.TestAReturningReplicaLeavesDonorsThatGiveNothing` has nine kinds of useless donor, three shapes of cluster and four lengths of absence. The longest of its 108 catch-ups takes 10.4 s, with a trickle, and most take under 2.5 s.
Without the fix, 31 of the 36 cases with three replicas fail.
`sim.TestSeedsWithUselessDonors` has such donors among the random faults, and never mends them.

## An independent attempt to break it

Copies were timed in the simulator over TCP, before and after the fix, in 48 cases: three or five replicas, 1 to 50 Mbit/s, one shared queue or one for each donor, near or 300 ms away, and with an old or empty disk.
All ended. From 10 Mbit/s up none was slower by over 0.1 s, and where each donor had its own queue the leader mostly sent less than before. At 1 Mbit/s they took up to half as long again: see [B1742](b1742-window-behind-a-narrow-link.md).

Seeds 5000 to 6500 of `TestSeedsWithUselessDonors`, in which earlier versions failed, all pass.

An earlier version of the fix had once stalled a cluster whose follower was short of disk while the third replica restarted. That was staged with the follower 3 to 160 puts behind, in 13 steps.
A delete was answered within 4.1 s each time, the same before and after the fix. So no fault was found there, which does not prove that there is none.
