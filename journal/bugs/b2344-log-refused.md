# B2344: donors refused log that they had

**Found by** an independent test of a replica at its limits.

**How it showed.** A follower that lacked 103 to 122 MB copied the state, although its peers kept 188 MB for it. That took a pause in which the donor ended a checkpoint, and showed by the second to fourth pause.

**Cause.** A donor knows its log on disk by marks, up to 8 MB apart. When it released the log, it dropped every mark before that index. The entries between the index and the next mark were still on disk, and could not be found.
A laggard that has just passed the donor's checkpoint is usually in that gap. One refusal was then enough for a copy, since the fetcher skipped the leader and every follower that had lately given too little.

**Fix.**

- The released index itself becomes the first mark. Keeping the mark before it would offer entries that are gone.
- Every healthy peer is asked once before a copy begins, and the leader last. A peer counts as asked whether or not it answers, so a silent one cannot hold the copy up.
- A donor logs why it refuses.

**Cost.** When no follower has the entries and the leader does, they cross the leader's link, behind its clients' traffic. Before, a follower sent the state.

**Tests.** `catchup.TestEveryEntryThatHasNotBeenReleasedIsOffered` and `TestACopyBeginsOnlyWhenEveryHealthyPeerHasRefusedItsLog`.
