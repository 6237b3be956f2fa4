# B530: steering gave Kubernetes a bookmark that it had not asked for

**How it showed.** Kubernetes' storage test `TestWatches/Watch/stock/filtering` failed once, on a busy machine: it got a BOOKMARK at revision 13 where it expected an event at 14. One replica's log showed that it was sending clients away as slow.

**Cause.** A stream that is steered away ends behind a progress notice, so that a quiet watch does not resume from a compacted revision. Every watch that was even one revision short got one. Kubernetes turns each notice into a bookmark.

**Fix.** A watch whose client would resume in the newer half of the history gets none. The first attempt applied that to a replica that leaves service too, and two tests rightly failed: such a replica may be far behind, and cannot know what the others keep.

**What remains.** A watch with an older place, or that began "now" and has had no event, still gets a notice, as does one that leaves a relay or a stopping replica. The alternative is to end as compacted. And a client's `Compact` of the newer half, in the moment of the move, now ends a watch that the notice would have saved.

**Test.** `watch.TestAWatchThatIsSteeredAwayGetsANoticeOnlyIfItsPlaceIsOld` fails without the fix.
