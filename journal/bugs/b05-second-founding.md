# B5: an emptied founder founds a second cluster

**Found by** independent tests of consensus, and of the documents' own warnings.

**How it showed.** The founder of a cluster that had grown from one lost its disk, elected itself, and granted a lock that was held.
It went on when the others called it. With `--initial-cluster-state existing` it did so at its second start. Wiped former voters did the same.

**Cause.** `existing` never reached the replica, which was given the founders' roster once its folder bore the founder's ID. And a
caller outside the roster, with another history, was dropped without a trace.

**Fix.** Reports carry `existing`, and no founding takes place while any voter has it, even at an operator's risk. A cluster that began
empty stops serving when it is shown a roster of another founding that accounts for all its members and has more. It passes that roster on,
so that former founders whom nobody calls stop too, and stays stopped for the rest of the run. A restored cluster never yields in this way.
With peer TLS the founder would not hear the others' hosts at all, which [B43](b43-missed-replacement.md) mends.

**The time before the first call.** Without `existing`, the emptied founder has the same flags, the same disk and the same silence as at its
first start, when it had to serve. No rule can tell the two apart, and a longer wait only moves the limit, since a cut can last
longer. The first attempt was advice: `member add` and the founder's log told the operator to add `existing`. That left the default unsafe, and is gone.

Founding is now a separate act. `steadyhand init` writes a mark into the identity file, and a sole member with a peer address beyond loopback founds only on a marked folder.
Unmarked, it waits to be called, as a newcomer does. What else was weighed:

| Option | Why not |
|---|---|
| Take any identity file for the mark | An emptied founder writes one when it is first called. Stopped then, it would found at its next start. |
| A file of its own, removed after the founding | It needs a step at the right moment. A mark in the identity needs none: an identity without a log already counts as damage. |
| Exit on an unmarked folder | A founder with a new disk would need an operator, where every other member needs none. |
| Judge only the advertised address | A member that listens on every address can be moved with `member update`, and then joined. |
| Ask for `init` on loopback too | `steadyhand serve` with no flags, and every test fixture written for etcd, would stop working. |
| On loopback, wait longer, or keep a note outside the folder | The first only moves the limit. The second stops a developer who deletes the folders to start afresh. |

So a cluster that is all on loopback keeps the old behaviour, and docs/guarantees.md says so.
`existing` does not help a disk that has gone back to before the cluster grew. Tried once: it answered alone until it was called, and then stopped, because its state's hash differed.

**Cost.** A field in reports. A cluster that is founded afresh on purpose, with the flags and token of an earlier one, stops if a member that was added to the
earlier one calls it. It says so, and serves again after that member is stopped and its own are restarted.

**Test.** `TestAnExistingMemberNeverFounds`, `TestAFounderThatFoundedAgainStopsWhenItIsCalled` and `TestFormerFoundersThatFoundedAgainAllStop`.
For `init`: `TestAnEmptiedSoleFounderThatNobodyCallsDoesNotServe`, `TestInitLeavesAUsedFolderAlone` and `TestTheMarkOfInitDoesNotOutliveTheLog`.
