# B1032: a history of small changes does not fit a start with less memory

**Found by** trying the start with a smaller budget under a real limit. It is **still open**.

**How it showed.** With a budget of 6 GiB, 6.4 million puts of 8 bytes were still in the history. In a cgroup of 512 MiB, both of two starts were killed.

**Cause.** A start sheds old values, but keeps about 100 bytes for each change. The log trims the history by those records' revisions and costs, so a replay without them would reach another state.

**Fix.** None. A packed list of revisions and costs could stand in for the records. Trimming, the search by revision, exports and their format would all have to read it. That was not built.

Nothing is lost. Start once with the earlier memory and the smaller `--memory-budget`, and let the cluster trim, as the manual says to do beforehand.

**Test.** `store.TestAHistoryOfSmallChangesIsShedToo` is expected to fail.
