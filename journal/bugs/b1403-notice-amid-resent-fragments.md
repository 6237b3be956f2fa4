# B1403: a progress notice overtook events on a stream that had moved amid fragments

**Found by** an independent test of forwarded watches. The fix for [B1280](b1280-moves-end-watches.md) caused it, so `cae2f07e` lacks it.

**How it showed.** A stream had two watches and an open progress request, and its reader was amid one watch's fragments. Its replica forwarded for about 2 s.
After the last fragment came a notice of revision 118, and then the other watch's event of revision 12. A client that resumed from the notice would skip that. All of 40 streams showed it, and none of 40 without the fault.

**Cause.** Until the fragments have been resent, the new source has only that one watch. The replica's own request for progress, which it makes before it takes a stream back, did not wait with the rest.
Its answer spoke for one watch, and was passed on as the answer to the client's request.

**The same mistake elsewhere.** If that source lagged, its periodic notice to the fragmented watch passed for the last fragment. Only a package test has shown that.

**Fix** (`forward.stream.comeBack` and `leg.Send`). While a response is resent, the replica asks for no progress and passes on no notice. The same real run then held.

**Cost.** Such a stream returns to its replica one exchange later.

**Tests.** `forward.TestNoNoticeOvertakesTheWatchesThatWaitForResentFragments` and `TestALaggingPeersNoticeDoesNotEndAResentResponse` fail without the fix.
