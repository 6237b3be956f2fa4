# B2561: a flipped bit in a lease, a right or a kept result reached answers

**Found by** reading what [B1503](b1503-flipped-bit-in-memory.md) and [B1740](b1740-damaged-lease-or-user.md) had left for their cost, which nobody had measured.

**How it showed,** with one bit flipped in a real replica. `TimeToLive` gave another granted TTL, a permitted read was denied, and a retried put was told of a previous value that never existed.
No hash covered a kept result's bytes, so by reading, that damage also went into checkpoints and to peers.

**Cause.** Leases and users were checked only by a sum over all of them, in an export.

**Fix.** Each has a checksum of its own, which is checked as it is used. A failure restarts the replica, as for a key. None is replicated or stored, so no format changes.

| What | Its checksum |
|---|---|
| A lease | Its words, combined by XOR into 16 bits. B1740 thought that a lease filled its cache line, but it had three bytes to spare. |
| A small result | Likewise, in 8 more bytes. A search checks the results on both sides of where it ends, so a damaged number cannot make a retry run again. |
| A larger result | A hash. Only the replica that answers checks it, or many copies of one command could make every replica hash 2 MiB for each. |
| A user's ID and root role, each name of a role, and each range of a permission | Checked at each use. A range's covers its first 256 bytes, which is all that a short key's lookup is charged for. |
| A whole user or role | Its stored encoding, before it is shown or replaced. |

XOR notices any one bit, but not the same bit in two words. The first version shifted the root flag to the top of 32 bits, and the test of every bit showed that a flip in the flag's other seven bits then made a user root unseen.

**Cost.** Nanoseconds a call in the store: the least of 15 short runs, three times in turn, on a busy machine. `Get` runs no new code but a test for nil, so it shows the noise.

| Benchmark | Before | After |
|---|--:|--:|
| `Get` | 2,103; 1,587; 1,503 | 1,925; 2,191; 1,557 |
| `Put/uniform` | 1,330; 1,118; 1,068 | 1,418; 1,153; 1,032 |
| `Put/zipf` | 1,335; 1,312; 1,179 | 1,338; 1,546; 1,069 |
| `CompareAndSwap` | 1,972; 1,788; 1,708 | 1,973; 3,109; 1,727 |
| `Renew` | 732; 632; 587 | 889; 1,100; 611 |
| `FleetRenewal` | 166; 149; 148 | 158; 159; 162 |
| `Put/uniform` with a previous value of 1 KB | 2,649; 2,595; 2,425 | 3,247; 2,660; 2,810 |
| `Check` in `auth`, of a token and a permission | 404; 403; 402 | 432; 428; 459 |

By the best runs, a put and a swap cost no more, a renewal 10 to 25 ns, a user without the root role 26 ns, and a write that returns 1 KB about 230 ns. No whole cluster was timed.
Small results take a fifth more memory, which is about 5 MB for as many as may be kept.

The audit log checks permissions on a goroutine of its own, so damage that it finds first ends the process, and does not restart it.

**What is left** is [B2562](b2562-unchecked-memory.md).

**Tests.** `steadyhand.TestNoAnswerRestsOnADamagedLeaseRoleOrKeptResult`, whose three cases fail without the fix. `lease.TestNoFlippedBitOfALeaseIsActedOn`, `session.TestNoFlippedBitOfAKeptResultIsServedOrExported` and `auth.TestNoFlippedBitOfAUserOrRoleIsActedOn` flip each bit in turn.
