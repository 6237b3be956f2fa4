# B61: requests for changes of members starved other writes

**Found by** independent tests of consensus and of security.

**How it showed.** A user with no role, or a caller with no credential, kept removals or promotions out over the native protocol. A third of
other clients' puts failed, and root's own changes timed out.

**Cause.** The leader decided one change for each commit, whoever asked, and dropped the rest. Their doors took that for loss, and sent them
all again at the head of the queue, at every commit. Permission was checked only in the store.

**Fix.** The leader leaves a request that is not root's in its batch, and the store denies it like any write. If the store finds that it is
root's after all, it defers it, and the door sends it again. A change that the leader drops pauses for 10 ms at its door, and then takes its
sender's ordinary turn. That also ends a busy loop: one removal that waited for a quorum used to log empty entries as fast as they could
commit.

**Cost.** A change that has to wait takes up to 10 ms longer for each wait. The deferral holds from edition 1.

**Test.** `replica.TestChangesWithoutPermissionAreDeniedLikeOtherWrites`, `replica.TestAChangeThatMustWaitIsNotSentAgainAtEveryCommit` and
`store.TestRootsChangeIsDeferredIfTheLeaderDidNotDecideIt`. Each fails without the fix.
