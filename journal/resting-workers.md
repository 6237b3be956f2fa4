# Resting workers, broadcasts and crowds

A *worker* here is a gRPC connection with a stream of renewals, and a stream with two watches: one on a key that all share, and one on its own.

## The problem

One relay with 15,000 workers, at `861b0a1`:

- **Memory.** 158 MB of live heap and 247 MB of stacks, or 27 KB a worker. Each Watch stream had two goroutines. A stream of renewals had a third if it required a leader,
  as those of etcd's Go client do, and started two more for each renewal.
- **A change of the shared key** stopped all answers for 280 to 420 ms. The flusher had a queue for answers, but gRPC put everything in the other one.
- **Every event was decoded again for each stream**, only to see whether it refused a token: 6% of the relay's time.
- **Three loops visited every stream**: two for stalled calls, and one for a metric.

## What was built

**Handlers in place of goroutines.** A stream's `h2.Handler` is run by the shard: by the poller after it has read the connection, and by the flusher just before it writes.
A connection's handlers run one at a time, within one budget of work, so they need no lock, and a greedy client cannot keep the shard.
What a goroutine used to `select` on (no leader, cut off, shedding) is now looked at in each step, and the server wakes all streams when one of those begins.

**One account for a watch's responses.** They used to move from the backlogs' ledger to that of messages if it had room, and otherwise block their goroutine. Now they stay in the first until they are written.
Only a stream that ends moves what is left, or is reset. That removed `Interrupt` and `endWait`.

**Three queues, and a budget that tells a broadcast from a lone event.** With two queues, a worker's own event waited behind the whole broadcast. Comparing the address of the
encoded events would tell them apart, but not once a source interleaves its slices. So a shard writes 1,024 events at once and 20,000 a second without rests, and takes the others for a broadcast.
That has half of the flusher's time, which suits any processor where a fixed rate would not, or more if it would otherwise last over 0.7 s.

**New and closing sockets are deferred.** epoll reports sockets in the order in which they became ready, so one renewal waited behind 15,000 greetings or hang-ups.
The poller now has epoll stop reporting those, and reads eight in each round. Our first version removed and added them, and adding alone was a fifth of the poller's time. Limiting the rate of accepts was rejected without a trial:
it leaves cores idle while workers whose leases are running out wait in the kernel's queue.
