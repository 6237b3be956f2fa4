# B1381: a catch-up from two donors lost the events of a deletion

**Found by** `store.TestTransferEndsWithTheExportersState`, which draws new cases in each run, and failed with `-rapid.seed=11215996135445581747`. `cae2f07e` has the same code.

**How it showed.** The importer had the right keys, but lacked the events of a range deletion at its compacted revision. A watch from that revision would have missed them. It was not seen on real replicas.

**Cause.** Each replica writes the markers of a large deletion at its own pace. One donor sent them, and the transfer moved to another that had not yet written them all.
That one's short list of needed records passed over the missing numbers, so the importer swept those markers away.

**Fix.** A short list ends before its donor's first unwritten marker. The records of a chunk already did, and the complete list begins only once none is missing. No format changes.

**Cost.** Dead keys beyond that marker stay in the importer's memory until the donor has written it.

**Test.** `store.TestADonorThatHasYetToWriteItsMarkersHasNoneSweptAway` fails without the fix.
