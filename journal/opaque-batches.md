# A batch is encoded once

**Problem.** A frontend encoded a batch for the leader, and again for its copies. The leader's transport decoded every command into memory, and a batch that lost one command was encoded a third time.

**Now** a forwarded batch is bytes. The same ones go to the leader and the followers. The leader walks them once, with one scratch command, to find changes of membership, duplicates and long writes.
It leaves a command out by copying the bytes around it. `SizedBatch`, `Received` and a field that was never sent are gone.

These are the best of twelve short runs of `wire.BenchmarkBatch`, on a very busy machine. The gain was not measured from end to end.

| For 64 commands of 1 KB | Time | Allocated |
|---|--:|--:|
| The leader decodes them, as it did | 17.3 µs | 10,776 bytes |
| It walks them | 4.4 µs | 296 bytes |

**Cost.** The walk is on the consensus loop, where the decoding was on a connection's goroutine.

**Not done.** The frontend still allocates a `call` for each command, and finds it in a map. Slabs would let one slow call pin its neighbours' memory, outside the shares, and reuse is unsafe while queues
keep answered calls. Those queues must first hold indexes with generations. Raft also still copies each entry.
