# B2410: after a pause, a replica could fetch all that it lacked in vain

**Found by** a simulated scenario with a state of realistic size, while [B2343](b2343-slow-catch-up.md) was being fixed.

**How it showed.** A follower thawed after 12 s. Its donor sent it 65 MB/s for 7 s, and its commit index did not move. It then fetched the same entries again. A stream that never reached the donor's last entry would have gone on for ever.

**Cause.** The leader's appends, which the pause had held up, committed a few more entries after the fetch had been sent. One piece then began before the commit index and ended after it. Raft ignores all of such an append, and so rejected each later piece for the gap.
The fetcher took every one for progress.

**Fix.** A piece is cut to the entries beyond the commit index. If one does not follow on, for whatever reason, the stream is opened again.

**Cost.** None.

**Test.** `catchup.TestAStreamGoesOnAfterAPieceThatRaftWouldIgnore`.
