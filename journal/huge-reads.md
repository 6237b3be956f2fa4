# One client reads 200 MB

**Problem.** In `greedy`, one client's ranges took the others' p99 to 284 ms, although the reading was sliced and a slice took 1.1 ms at most in a test.

**How we found it.** A throwaway build logged each step over 3 ms, and could run the greedy client in a process of its own. There were two causes.

- *The greedy client's process*, which in the lab is everyone's. Moving it out took 1,272 ms to 47.
- *The replica's loop.* It allocated each response, and touched that memory first. Each replica that served the reads had 200 to 300 steps over 3 ms meanwhile, against
  one at the replica that did not. Two steps took 50 and 63 ms, and each drew a verdict. We take those two to be the allocation, but did not trace them.

**What changed.** The store *orders* the memory for a response of 1 MiB or more, and the read waits while another goroutine allocates it and takes its page faults. The list of keys found grows
by pieces. A huge read rests half the time while there is other work. The client and the relay copy a long frame a little at a time, since Go cannot interrupt one copy for a collection.

The others' settled p99 during the ranges, in ms, with `--cores-per-replica 3`. These are all the runs, one each, on a machine with a load average between 20 and 200.

| Build | The greedy client | Healthy | During | Leader changes during | Its reads in 8 s |
|---|---|--:|--:|--:|--:|
| Before | in the generator | 11.3 | 1,272 | 0 | |
| Before | apart | 9.8 | 47 | 1 | 13 |
| Memory ordered; slices 500 µs apart | apart | 10.2 | 15 | 0 | 5 |
| Memory ordered; resting half the time | apart | 10.4 | 14 | 0 | 12 |
| The same | in the generator | 8.7 | 13 | 0 | |
| And frames copied in pieces (19a10d7) | in the generator | 9.2 | 35 | 0 | |
| The same | in the generator | 6.9 | 22 | 0 | |
| The same | etcd's client, apart | 8.3 | 13 | **2** | 53 |
| And orders take turns, uncleared (kept) | etcd's client, apart | 8.5 | 13 | 0 | 59 |

So the others' p99 is 1.5 to 4 times healthy, where it was 5 times with that client apart and 45 to 110 with it in the generator. **It is not shown to stay within twice.** The last build was not run with the client in the generator.
The copying in pieces showed no gain, and the runs after it were worse; we kept it for what it rules out, and did not measure the resting on its own.

**What failed.** A fixed gap between slices cut the reader's rate by more than half, and would do the same to every paged list, which counts the keys that remain. And the first
supplier cleared and touched each buffer in Go, on a goroutine each. etcd's client starts two reads on every replica at once, and two leaders were convicted with no long step: we infer that the loop
had no processor. Now faults are taken in a system call, one order at a time.

**Only reasoned about: a response in recycled pieces.** It would also spare the collections, one for every three such responses. But an answer is shared and stays valid, so every way out would have
to learn to give pieces back.

**The other ways out** have tests, but no measurements. The native and gRPC servers already wrote a response without copying it. A relay sent it down the link that all its clients share,
and the replica read nothing from that link meanwhile; reads of many keys now have a second link, where they still wait for one another. The JSON gateway joined it and regrew its buffer; it now does neither for
a range, but still holds several copies, and still regrows for a transaction.

## The exact rules

[The manual](../docs/capacity.md#large-reads) has what a user sees of large reads. These are the rules behind it, at cluster version 4.

A response may not fit the long reads' share, which is a sixteenth of a large budget, and 22 MiB of 512. Reads of hundreds of megabytes also [raise other clients' p99](huge-reads.md).

- A larger response borrows what the heap is not using, one at a time. If there is too little it waits, and others that have gone unread for 10 s are dropped.
  Beside one that is read very slowly, it gets "too many requests" after most of its timeout, or a minute.
  One that is over three fifths of the heap is refused: read it with a lower `limit`, or with RangeStream.
- While over seven eighths of the heap's limit is live, any response of 1 MiB or more waits and is refused likewise.
- Reads are sliced. A client has at most two of a replica's eight long reads and a party six. See also [large reads](../docs/capacity.md#large-reads).
  A huge one is [background work](../docs/capacity.md#background-work) on a busy replica. Through a relay, reads of many keys wait for one another's responses, but nothing else waits for them.
