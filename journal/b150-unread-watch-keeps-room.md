# B150: unread watch streams keep the room that others wait for (open)

**Found by** an independent test of clients' histories.

**How it showed.** At a budget of 1 GiB, three gRPC watch streams each left a response of 18 MB unread. Another client at the same address, which read its stream, was due as large an event, and
heard nothing: it was given up at 35 and 40 s, and once served after 72 s. [overload.md](../docs/overload.md#watches) promises that such streams end after 10 s. Small events passed, and none was lost or wrong.

**Cause.** `transport.Stream.Send` returns once a response is queued, so the hub drops its charge, and `Hub.endUnread` sees nobody unread or starved. The bytes are by then in `transport.Room`, where
since [B21's fix](b21-response-bursts.md) a stream's next message waits with no limit. Only `countStall` frees them, after 60 to 75 s, and only if the response is huge. It is probably a regression from that fix; the case was not run on older code.

**Fix.** None. A shorter patience in `countStall`, while anybody waits for room, was considered and not built. It resets the stream with CANCEL, after which etcd's Go client gives its watches up, and
the trailers that carry `Unavailable` follow the half-sent response. Also, 10 s without a byte taken does not tell an unread stream from one that is read slowly, or that waits for its connection's window.

**Cost.** None.

**Test.** `etcdapi.TestAnUnreadWatchGivesWayToOneThatIsRead` is expected to fail. It has the transport but no hub. With a first response of 4 MiB that is read, the second stream gets its event.
