# B199: unread watches at two addresses stopped everyone's large events

**Found by** an independent test of the fix for [B150](b150-unread-watch-keeps-room.md).

**How it showed.** At 1 GiB, two addresses each left 100 streams unread. A reader at a third had 2 of 60 events of 1 MB after 78 s.

**Cause.** One lane could use three quarters of the hub's memory for events, so two filled it. Whatever was freed after 10 s went to their own waiting streams.

**Fix.** The last quarter is only for lanes that hold nothing, or up to a sixteenth. And while a lane that holds nothing waits, no lane that holds more than that takes any.
The reader now has all 60, each within 3 s in two runs. An event that is too large for that quarter waits for the unread streams to end, which takes 10 s.

A reader in the same lane as the unread streams still waited, since a lane's streams stood in one line, and each that does not read keeps its memory for 10 s. That had two causes.

- A response to a relay or to our client stayed on the hub's account until it was credited, although it had been written and its memory was free. It now comes off once it is written (`service.ChargedStream`).
- Nothing divided a lane's memory among its connections. One that holds nothing now goes first, and has an eighth of the hub's memory that the others may not take.

The latest of 60 events of 1 MB, beside 200 unread streams of the reader's own party, at 1 GiB:

| The unread streams | Before | Now |
|---|---|---|
| on two connections to a relay | 20 s | 0.13 s |
| on 200 connections to a relay | 21 s | 0.20 s |
| on two gRPC connections to a replica | 80 s | 0.15 s |
| on 200 gRPC connections to a replica | 80 s | 0.06 s |

etcd 3.7.4 took 0.3 s in the third case. It has no limit, and grew to 950 MB where the replica had 240.

The last row took a second fix, and was 90 s just before it. Those connections had different ranges but the same events, and each kept its own copy. A response is now named by the changes in it (`selection`), and not by the range.
While a lane is charged for one, every stream that needs the same events shares it. The replica's peak fell from 253 to 204 MiB, in one run each. A stream that could share still takes its turn while others wait for memory, or newcomers could keep a response for ever.
Comparing encoded bytes would have been simpler, but needs room for a second copy, and too long a step for a large one.

**Still open:** dozens of connections that each leave *different* large events unread. Nothing tells a connection that will read from one that will not until it has been given a response, and gRPC's flow control keeps that in the replica's memory. So with limited memory and 10 s for each, some reader must wait
for the others in turn. One that has read before could be favoured, which would not help a newcomer, nor against clients that read and then froze. That was not built.

**Cost.** Busy lanes together have three quarters of the hub's memory, and not all. A connection that already holds some can add to it only up to five eighths. A relay's peak was 8% higher in the runs above.

**Test.** `watch.TestTwoPartiesUnreadEventsLeaveRoomForAThird` and `TestMemoryThatIsFreedGoesToALaneThatHasNone`. For one lane, `TestAReaderDoesNotWaitForItsPartysUnreadStreamsInTurn`,
`TestAReaderDoesNotWaitAtAllForAnotherConnectionsUnreadStreams`, `TestAResponseThatHasBeenWrittenHoldsNoMemory` and `native.TestASourceLearnsThatAPausedStreamHoldsNothing`. `watch.TestAReaderDoesNotWaitForItsPartysUnreadConnections` fails without the sharing, and `TestRangesShareOnlyTheSameEvents` if a selection leaves out its keys.
The older tests now give each range different events, or they would no longer fill the memory. `watch.TestAReaderDoesNotWaitForConnectionsThatEachLeaveOtherEventsUnread` is expected to fail.

An independent test of the fix ran 48 random watchers at replicas and a relay, beside compactions and pauses, and all 31,060 events matched its model.

Three more designs were thought through, and none was built. Lending the hub what the keys leave unused would only raise the number of connections that it takes, and not with a full store. Ending unread streams sooner would end those of slow readers.
What would close it is to free an unread response, and encode its rest again when the window opens. That needs the HTTP/2 server to send a message whose bytes come later, and the history to be held until then.
