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

**Still open: the time before the first call.** Without `existing`, the emptied founder has the same flags, the same disk and the same silence as at its
first start, when it had to serve. No rule can tell the two apart, and a longer wait only moves the limit, since a cut can last
longer. Founding would have to be a separate act, which etcd's flags do not have. So `member add` now tells the operator to give a sole founder
`existing`, and the founder warns at every start until it has it.
`existing` does not help a disk that has gone back to before the cluster grew. Tried once: it answered alone until it was called, and then stopped, because its state's hash differed.

**Cost.** A field in reports. A cluster that is founded afresh on purpose, with the flags and token of an earlier one, stops if a member that was added to the
earlier one calls it. It says so, and serves again after that member is stopped and its own are restarted.

**Test.** `TestAnExistingMemberNeverFounds`, `TestAFounderThatFoundedAgainStopsWhenItIsCalled` and `TestFormerFoundersThatFoundedAgainAllStop`.
`TestAnEmptiedSoleFounderThatNobodyCallsDoesNotServe` is expected to fail.
