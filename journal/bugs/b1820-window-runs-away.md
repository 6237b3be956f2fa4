# B1820: full disks opened the frontends' windows without end

**Found by** the scenario that offers disks of 25 MB/s three times what they can write.

**How it showed.** Whole seconds passed with no answer, and p99 was normal only 7 s after the overload had ended.

**Cause.** A window has room for what is usually answered in two of a quorum's syncs, so that slow disks keep their rate. But a full disk's sync takes as long as its bytes do.
More room made longer syncs, and those made more room. The limit for marks rose with them, so clients were not held back either.

**Fix.** Each replica reports the part of its sync time that load does not explain (`admission.SyncGauge`), and windows go by that. Once settled, a slow disk and a full one look alike: each sync holds what came during the last.
They differ in the first long sync, which holds little on a slow disk. The gauge remembers that one, and allows 125 ms more for a disk's rationing.

Three other ways were only reasoned about. The disk's rate is known only if the operator states it. Draining the pipeline to time an empty sync costs a slow disk a whole round trip.
Letting the remembered time decay shrinks the rate and the window by turns.

**Limit.** If every disk's rate suddenly falls far below the load, its syncs pass for slow ones until the usual rate has followed, which takes about 2 s.

**Test.** `admission.TestAFullDiskDoesNotOpenTheWindowWithoutEnd`, `TestASlowDiskIsGivenRoomForItsWholeSync` and `scenario.TestALastingOverloadEndsWithItsCause`.
