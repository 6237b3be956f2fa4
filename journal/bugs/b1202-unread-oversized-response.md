# B1202: one unread response failed others' large reads for over a minute

**Found by** reading ([K53](../admitted-faults.md)), and then shown on a real replica.

**How it showed.** At 1 GiB, a gRPC client asked for 200 MiB and read none. Every read of 100 MiB then got "too many requests" after 2 s, until 73 s had passed.

**Cause.** [An oversized response](b309-large-reads.md) waits for the heap. An unread response gives way after 10 s, but only to those who wait for the limit on messages. And the store's refusal was passed on as a final answer.

**Fix.** While anybody waits for the heap, the room of every client that holds a huge amount is wanted. A read that found no memory is refused as unapplied, and is submitted again: by the server for gRPC and JSON, and by Steadyhand's client for itself.
The read now succeeds after 12 s, through a relay too.

The first version failed five of six such reads that came together: they waited behind each other until the replica's 7 s for a call were over. Those are now submitted again too, and all six ended within 15 s.

**Not chosen.** Dropping every huge response after 10 s would fail a paused client that is in nobody's way. A refusal with a time to stay away would throttle all the calls of Steadyhand's client.

**Cost.** A read that cannot be served fails after most of its timeout, or a minute, and not after 2 s. Meanwhile the replica keeps forcing collections.

**Left.** A read whose timeout is under about 15 s can still fail, and so can one beside a client that reads a huge response very slowly. The two responses do not fit together, so one must fail. `steadyhand.TestAnUnreadOversizedResponseFailsNoReadWithAShortTimeout` shows that.

**Test.** `steadyhand.TestAnUnreadOversizedResponseFailsNoOtherRead`, whose three protocols all fail without the fix.
