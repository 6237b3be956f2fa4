# B150: unread watch streams kept the room that others waited for

**Found by** an independent test of clients' histories.

**How it showed.** At a budget of 1 GiB, three gRPC watch streams each left a response of 18 MB unread. Another client at the same address, which read its stream, was due as large an event, and
heard nothing: it was given up at 35 and 40 s, and once served after 72 s. [capacity.md](../../docs/capacity.md#watches) promises that such streams end after 10 s. Small events passed, and none was lost or wrong.

**Cause.** `transport.Stream.Send` returns once a response is queued, so the hub dropped its charge, and `Hub.endUnread` saw nobody unread or starved. The bytes were by then in `transport.Room`, where
since [B21's fix](b21-response-bursts.md) a stream's next message waited with no limit. Only `countStall` freed them, after 60 to 75 s, and only if the response was huge.

**Fix.** A watch's response no longer waits for that room. Where there is none it is sent all the same, and stays on the hub's account until the client has taken it (`Stream.Lend`), so the hub's rule applies.
A full stream that the hub ends is cut off a second later. It used to keep its backlog, on nobody's account.

Of the same kind: an unread range, `RangeStream` or `Observe` kept its room too, and so did a stalled reader of JSON, which could hold half of it for a minute. While anybody has waited for a quarter of a second,
these now end once their client has taken nothing for 10 s. A stream that only waits for its turn on a busy connection does not count as unread. Writes' responses, and backups over gRPC, are left alone.

Trailers cannot follow half a message. So a stream is ended with `REFUSED_STREAM`, the one reset that gRPC reports as `Unavailable`, and only if it is harmless to repeat.

Unread watches of several parties could still stop a reader: see [B199](b199-two-parties-stop-watches.md).

**Cost.** A reader that pauses for 10 s while room is short loses its stream or its response, with no text to say why. Stalled readers of JSON or `RangeStream` that are ahead in the line each have their 10 s.

**Test.** `etcdapi.TestAnUnreadWatchGivesWayToOneThatIsRead`, `TestAnEventWithoutRoomStaysOnTheBackendsAccount`, `transport.TestAnUnreadStreamGivesWayOnlyWhenItsRoomIsWanted` and
`gateway.TestAStalledReaderGivesWay`. In the script that first showed it the reader now waits 8.5 s at most. On a real replica, a read of 18 MB beside a stalled reader of JSON now takes 11 s, where it had not ended after 25. Beside 60 unread streams, a reader gets
their event at once, and another as large after 12 s, where neither had come after 60.
