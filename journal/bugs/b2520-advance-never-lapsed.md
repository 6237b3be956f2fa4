# B2520: after one large write, a busy client's small writes were slowed for ever

**Found by** an independent test of [the writers' rate](../write-rate.md), which had caused it. No release had it.

**How it showed.** With a stated disk rate, a client made 2,000 small deletes a second, and once deleted 600,000 keys. It then got 3 a second, on idle disks. After 32 puts of 1 MB with `ignore_value`, its small puts fell from 1,956 a second to 104.

**Cause.** A sender's waiting writes paid in advance what its last large one had added to the history. Only another large write changed that figure, nothing was given back, and the charge itself kept the sender's line from closing.

**Fix.** Every write settles its advance, and sets the next. An advance is at most a command's free cost of 16 KiB, since costlier commands wait for their sender's debt anyway. Deletions are not charged for their markers.

**Cost.** While any write waits, a frontend parses its own commands once more.

**Test.** `wholenode.TestOneLargeWriteDoesNotSlowItsSendersLaterOnes`.
