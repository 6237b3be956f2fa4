# B2310: `--at` gave a state from long before, or two states

**Found by** an independent test of the archive, on real processes.

**How it showed.** The archiver and a follower were down together, and the archiver then read from that follower. `--at` lacked 100 keys that had been acknowledged 15 s before that time, and exited with 0. With two archivers, one `--at` gave three members revisions 54247, 54257 and 54257.

**Cause.** An entry was dated by when the sending replica applied it. A replica that catches up gives all that it missed the time of its catching up, and no two replicas agree.

**Fix.** The leader writes its time of day into each entry that it proposes (`Entry.proposed_micros`), and the archiver dates the entry by that. A write is sent before that time and acknowledged after it, so `--at T` has every write that was acknowledged before T, and none that was sent after it. The field changes no state and may be ignored, so it needs no cluster version.

A restore knows that an entry is dated so if its two times are equal. If the first entry beyond T is not, the restore warns. It refuses if the entry before is over 2 s older than T: a cluster with a leader logs at least two ticks a second, so such a lull is what a catching up leaves. That covers archives and leaders of release 0.6, and a leader whose clock is over a second ahead of the archiver's, whose stamps are not believed ([B2071](b2070-the-archive-and-wrong-clocks.md)).

| Other option, reasoned about and not built | Why not |
|---|---|
| The time of the commit itself | Nothing is logged then. A later entry's `leader_applied` bounds it from above, but a late bound is the one that loses acknowledged writes. |
| The logged clock | It loses time in every outage, and has no anchor in the time of day. |
| Times that never fall, as before | The result depends on where an archiver began, so two would differ again. A restore stops at the first entry beyond T, and needs no order. |
| Refuse every `--at` in an old archive | Nearly all of them are right, and old archives must still restore. |

**Cost.** Ten bytes in each entry, and one reading of the clock. The field first had a number that caused [B2434](b2434-a-new-field-hid-changes.md). The leader's clock now counts, and not the sender's. If it is behind, `--at` includes later writes. An old archive refuses a time in a real outage too, and names the revision to use.

**Tests.** `TestATimeDoesNotDependOnWhoSentTheLog`, `TestATimeIsRefusedIfAnOlderLeaderLeftItInDoubt` and `TestAnArchiveHoldsUnderSeededFaults`.
