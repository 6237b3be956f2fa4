# B1283: a damaged overflow file gave wrong answers

**Found by** a review of the fix for [B1032](b1032-small-changes-are-not-shed.md), which caused it.

**How it showed.** A replica in 300 MiB served 225 MB, partly from its overflow file. One byte of that file was changed, and a read returned a wrong value. In a test, a sector of zeros made a key vanish.

**Cause.** The kernel reads those pages back, and checks nothing.

**Options.** Paging by hand, with a checksum for each block, would need a safe moment to evict in every user of the arena. `userfaultfd` is barred in most containers. Neither was built.

**Fix** (`store/damage.go`). Each record already has a hash of its key, value and numbers, and each key one of its own. While any page is on the disk, those are checked wherever a record is sent, exported, compared or copied, and wherever a key is looked up.
The indexes have no such hashes, so a page of records makes way for each of theirs. Damage ends the process, and the next start reads the log and the checkpoints. In three real runs it stopped, said why, and then served every value rightly.

This is not a checksum of every byte. The links between versions and between a lease's keys change in place, and have none. Nor has an index that is larger than the whole memory, or that gets a page which records have left on the disk.
Damage that is confined to those can go unnoticed, as it would in swap. The guarantees assume that a disk keeps what it was given.

**Cost.** A branch for each record while all fits. Otherwise a hash of each value that is read, even by a list of keys alone. Neither was measured.

**Test.** `node.TestDamageToTheOverflowFileGivesNoWrongAnswer` fails without the fix.
