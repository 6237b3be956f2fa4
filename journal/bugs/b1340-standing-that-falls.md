# B1340 to B1344: a review of standings, and two fresh seeds

[B1251](b1251-ousted-run-campaigns.md) came from code which assumed that a run's standing never falls. So every use of it was read again, while the simulator ran fresh seeds of every kind.
None of these five was staged on real processes. Each test fails without its fix.

## B1340: a voter that had served all along lost its record

**Found by** a fresh seed with restarts, 168792848540314. Two of three rebooted, and were let in by a unanimous election. All three served. The third was killed before it had synced an entry of that term, and then could not complete a majority.

**Cause.** Every elector gets a floor. The run that it names is exempt from it, but its record was not.

**Fix.** A confirmed run that learns of such a floor for itself has reached it. That gives its next run only what this one had. `model/twins.pml` has the rule too.
A voter that is killed before it hears of the win still counts as rebooted, as [the guarantees](../../docs/guarantees.md) say.

**Test.** `sim.TestAVoterThatServedThroughAUnanimousElectionKeepsItsRecord`.

## B1341: an old folder took back its member's word of a later history

**Found by** a review of [B1244's guard](b1113-abandoned-history-resumes.md). A witness had heard of an accepted risk only from the moved member. That one's old folder then started, the two resumed, and the later writes were gone.

**Cause.** Any report without a conflict erased the peer's word, even one from the very folder that the word guards against.

**Fix.** Only a newer commit ends it. **Cost:** to empty a stray no longer restores a witness that has committed nothing since it heard the stray.

By reading, the guard can still lapse early at a witness that lagged, and fetches entries from before the risk once the later history has fallen silent. That needs the old leader to have been paused throughout.
The witness is then like one that never heard, which is B1113's stated limit.

**Test.** `sim.TestAnOldFolderDoesNotTakeBackItsMembersWordOfALaterHistory`.

## B1342: an old election let in a run that had given up its standing

**Found by** the review. A leader names its unanimous electors for its whole term, and a founder's term can last for months.
If it woke from a pause amid an `accept-risk`, its report admitted the candidate again. That one's term then passed for a won era, and the leader stopped serving.
If the candidate had already left the failed era, it was confirmed without the floors that it had given up, and could have vouched for a run that a move had left behind.

**Fix.** The election of a term that a run has left for a later era no longer admits it. The leader names in an entry any unconfirmed elector that holds an entry of its term.
A leader of `cae2f07e` does not, so its word is still taken.

**Test.** The script `elector-leaves-failed-risk`, with a planted bug for each of the three parts.

## B1343: the run after a stranded leader could not be ousted

**Found by** the review. A leader that nobody can give the rest of a copy reads its disk again, as if with `--trust-disk`. Such a run shows no footing until it has heard a leader.
If it was cut off just then, and its member was moved, it made a second majority, though nobody had set that flag.

**Fix.** It shows its footing from the start. It still has no record, so it knows of no other member's earlier run until a vote or an entry brings the floors.

**Test.** `sim.TestTheRunAfterAStrandedOneIsOustedBeforeItHearsALeader`.

## B1344: a copy waited for half a minute after a short partition

**Found by** a fresh seed with changing members, 48798772202304. A learner's request was lost, and it asked again only 29 s later.

**Cause.** A late piece earns a grace of twice the path's patience. A partition had held up that piece, and also the echoes by which the path is timed.

**Fix.** The path accounts for at most 5 s of a grace. It still doubles without limit if pieces need that.

**Test.** `catchup.TestALongPartitionEarnsNoLongGrace`.

## What the review found sound

| Use of a standing | Why its fall does no harm |
|---|---|
| Votes and pre-votes that are counted or unsent | A candidate that lacks the floor's entry needs one of that entry's quorum. An ousted one takes no vote, and sends none that it had granted. |
| Acknowledgements and `Match` | The standing is checked as each leaves. What was acknowledged earlier lies before the second run's entry. |
| A leader's reads | No read rests on a lease. An ousted leader steps down at once. |
| Transfers of the lead | The heir's standing is checked at the invitation, and again at each vote. |
| Followers that commit directly | A new floor empties the tally, and only a run with standing vouches. |
| Reports of a resumed run, and serving | A rejoin entry carries every floor, and both are worked out afresh from the standing. |
