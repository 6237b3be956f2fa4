# B245: a fix let a watch outlive a restore, and was undone

**Found by** an independent test of a fix for [B67](b67-blip-ends-watches.md), which caused it.

**How it showed.** After `restore --bump-revision` of two members, with the third empty, old watchers got no error and kept a value that the restore had lost.

**Cause.** The fix excused from compaction any watch that resumed where a troubled member had stood, and an empty member had stood at revision 1.

**Fix.** It was undone before any release. A later attempt that stayed above the bump still spared an old watch after a restore without one, and [was not kept](b67-blip-ends-watches.md).

**Cost.** B67 is open again.

**Test.** None, since the code is gone.
