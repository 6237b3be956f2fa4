# B241: with one disk short of room, a restart of another replica stopped all writes

**Found by** an independent test of the operator's tools.

**How it showed.** Another program left one follower of three 5 MB free. The other follower was restarted, and never became ready. Puts, deletes and renewals timed out until there was room.

**Cause.** The short replica takes no entries while its log crowds a checkpoint, unless the leader is [refusing puts](b45-small-disks.md). The leader counted the restarted replica as having room, so it refused none.
But that one's acknowledgements do not count until it is confirmed, which takes an entry that the short one has to acknowledge. A hung disk in place of the restart did the same.

**Fix** (`replica/room.go`). A voter's room counts only if it can acknowledge: it is admitted, and is not copying state. This matters only while some voter reports having no room.
The leader [waits a second](b242-short-disk-and-pause.md) before it acts. On real processes, the third restart hung before; now ten in a row took at most 1.3 s each. With 20 MB free, one of ten took 15 s, probably the time that a new shortage has to last before it is reported.

**Cost.** Such a restart stalls writes for a second, and puts are then refused until the replica is confirmed.

**What remains.** The short replica must be able to log. Writes still stop after such a restart if its disk has become quite full (its own increments can do that), or if it is so far behind that it needs a copy, which does not fit.
Two of three are then out, and the restarted one cannot be confirmed until there is room. An independent test showed the second on real processes, and stalls of 5 to 15 s with 20 to 28 MB free. A hung disk also stops writes, since the rule for that [refused puts needlessly](b247-slow-beside-short.md).

**Test.** `sim.TestAShortDiskAndAnotherThatCannotAcknowledgeStillTakeADelete`, whose case of a hung disk is expected to fail.
