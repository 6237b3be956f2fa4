# B371 and B372: catching up from a restarted peer kept restarted processes from resuming

Both are fixed, and both cost availability only.

**How it showed.** In one of 312 rounds of `kill -9` on real processes, four of five ran, three of them with current records, and they waited for the fifth.
In the simulator, staggered kills and restarts with one or two members left dead did the same in 12 of 300 seeds. The random seeds cannot
see it, since every machine comes back before they ask for progress.

**Cause.** An unconfirmed donor may not know the [floors](../resume.md) that its log has set, so it sent the end of its log as a floor for everyone.
A leader that has lost its quorum still has restarted followers catch up, and one may ask another. That floor refuted the receiver's claim,
and could spread to others. No quorum was left to commit the entry that would have passed it.

**Fix for B371.** Pieces of entries no longer have that floor. Fetched entries are stored as a leader's appends are, which reads the floors in them,
and that is all that the model assumes of a log. None of the 300 seeds then waits. `sim.TestRestartedFollowersThatFetchFromEachOtherStillResume` fails without the fix.

**B372.** A copy of state has no entries to read, so it keeps the floor, and the wait. That showed in 1 of 600 further seeds with a tail of 1 KiB, and in none of 600 with the default.
`sim.TestRestartedFollowersThatCopyStateFromEachOtherStillResume` stages it.

**Fix for B372.** From cluster version 3, no piece of catch-up carries floors. What it holds was committed without its receiver, so the quorum that did commit it has the floors. The model now treats every catch-up so, and stays safe.
Only the floors of earlier voters were needed, and [the roster has those](b923-missed-learner.md). That test fails without the fix.

| Earlier option for B372 | Why it was not built |
|---|---|
| Prefer the leader to an unconfirmed donor | It only narrows the bug: the leader may end during the copy. |
| A donor with a claim sends only the floors that it knows | No quorum has checked that claim, and its disk may have been used elsewhere. It may be safe, but copies are not in the model. |
| Keep the floors in the state | It would replace the floor for everyone, but changes the stored format. |
