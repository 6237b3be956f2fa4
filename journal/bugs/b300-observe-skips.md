# B300: Observe left out values across a copy of the state

**How it showed.** A replica copied the state while a leader proclaimed. Its observers got the first value and the last, and no error. Before watches outlived a copy ([B270](b270-copy-ends-watches.md)), the stream had ended.

**Cause.** Observe shared its watch with the waiters for a lock, to whom a compaction means only "look again".

**Fix.** An observer now has a revision, up to which it has sent everything, and each step goes on from there. After a compaction it goes on only if the leader's key is unchanged, and otherwise ends as compacted.
An election that was empty always ends so, since a leader may have come and gone.

The same kind of gap was in one more place. When a leader left, Observe read the *present* head of the line, as etcd does, and so skipped whatever its successor had proclaimed meanwhile. It now reads the line as of the deletion.
Since any step can now be made again, the two cases of B270 that concerned Observe are mended too.

**Cost.** A receipt for an Observe may read the head of its line at a past revision. One test required an observer of nobody to go on after a compaction, and now requires the error.

**Test.** `etcdapi.TestAnObserverThatMayHaveMissedAValueEnds` and `TestAnObserverLooksForASuccessorAsOfItsLeadersEnd`, which fail without the fix.
