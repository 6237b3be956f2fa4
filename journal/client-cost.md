# What a command costs the client

**Problem.** A load generator spent 50 to 90 µs on each command, which limits what can be offered to a cluster.

We profiled 300 clients in one process against three replicas: open-loop puts of 1 KB to Zipf keys, each with its own goroutine and deadline. No put failed, and no two got one revision.
The host had 32 cores and a load of 80 to 115, so at 40,000/s there was a backlog of 150 ms or more.

| Share of the generator | 15,000/s (71 µs each) | 40,000/s (48 µs) |
|---|--:|--:|
| Writing sockets | 25% | 16% |
| Reading them | 9% | 3% |
| Handling an answer | 14% | 11% |
| Routing and encoding | 7% | 12% |
| Growing stacks (overlaps the others) | 7% | 9% |
| Allocating (likewise) | 4% | 13% |

We had hoped for one large cost of our own. There is none: the largest is the kernel's, for each packet.

| Change, each by itself, in alternating runs | Before | After | Kept |
|---|--:|--:|---|
| Bodies pooled apart from frames, 40,000/s: bytes allocated a command | 3,363, 3,241, 3,596 | 2,439, 2,151, 2,241 | yes |
| µs a command | 49.3, 47.8, 52.0 | 48.7, 46.5, 50.2 | |
| Metadata copied once (`BenchmarkPutRequiringALeader`): allocations; bytes | 18; 1,926 | 12; 1,094 | yes |
| µs a round trip | 23.7, 27.4, 24.4 | 25.1, 26.9, 26.3 | |
| Callers share packets, 40,000/s: writes a command | 0.38, 0.48, 0.40 | 0.18, 0.21, 0.21 | no |
| µs a command | 57.9, 52.7, 55.0 | 51.3, 53.0, 55.2 | |
| The same, 30 clients at 18,000/s: writes a command | 0.75, 0.97, 0.96 | 0.61, 0.76, 0.83 | |
| µs a command | 53.8, 54.9, 57.5 | 50.4, 54.2, 60.2 | |

The two that were kept save garbage. Neither saved time beyond the noise.

In [the third](data/client-shared-packets.patch), a caller whose link has other calls out yields before it writes. It saves packets, but showed no clear saving of time in the client,
and a yield can be long in a program that is busy with other work. It has no test, and the client's tests have not been run with it.

**Wrong guess.** Two thirds of the stacks' growth is charged to `metadata.FromOutgoingContext`, so avoiding that call looked like a gain.
By the compiler's frame sizes, sending outgrows a 2 KiB stack too, so the cost would only move. We did not try it.

**Next.** Time the patch on a quiet host, and count the replicas' cores too, since they pay for each packet as well.

## A second look

Under the referee, 35 clients wrote 20,000 a second on a busy host, at about 85 µs each. Writing sockets took 32% of the process, Go's scheduler 18%, and reading 6%. Routing, encoding and handling answers took 11% together.

| Change | Before | After | Kept |
|---|--:|--:|---|
| Writes that the runtime is not told of: the clients' cores, in alternating runs | 0.92, 1.47, 1.37 | 1.24, 1.34, 1.29 | no |
| [Reads too](data/client-raw-system-calls.patch) | 1.65, 1.47, 1.47 | 1.80, 1.48, 1.56 | no |
| [No look at writes outside the window](data/client-fewer-looks.patch) when ranks change: looks for each call, in deep overload | 4.8 | 5.2 | no |
| A literal address is dialled without two further goroutines | not timed | | yes |

So a healthy command costs what it did. Only fewer packets would change that much, and at 600 calls a second a client has none to share without waiting.
In deep overload the timer's looks are 15% of the process. They are probably at writes held back from unread connections, which a queue of their own would spare.
