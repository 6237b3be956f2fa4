# B199: unread watches at two addresses stopped everyone's large events

**Found by** an independent test of the fix for [B150](b150-unread-watch-keeps-room.md).

**How it showed.** At 1 GiB, two addresses each left 100 streams unread. A reader at a third had 2 of 60 events of 1 MB after 78 s.

**Cause.** One lane could use three quarters of the hub's memory for events, so two filled it. Whatever was freed after 10 s went to their own waiting streams.

**Fix.** The last quarter is only for lanes that hold nothing, or up to a sixteenth. And while a lane that holds nothing waits, no lane that holds more than that takes any.
The reader now has all 60, each within 3 s in two runs. An event that is too large for that quarter waits for the unread streams to end, which takes 10 s.

**Still open:** a reader in the same lane as the unread streams. Through a relay with authentication off, where the three count as one party, the same script's reader had 4 of 60 after 30 s. It now has all 60, but the latest took 30 s. A lane's streams wait in one line, and each that does not read
keeps its memory for 10 s once it has some. Until then nothing tells it from one that reads, since a relay does not say which of its clients a stream is for. That was not tried.

**Cost.** Busy lanes together have three quarters of the hub's memory, and not all.

**Test.** `watch.TestTwoPartiesUnreadEventsLeaveRoomForAThird` and `TestMemoryThatIsFreedGoesToALaneThatHasNone`. `TestAReaderDoesNotWaitForItsPartysUnreadStreamsInTurn` is expected to fail.
