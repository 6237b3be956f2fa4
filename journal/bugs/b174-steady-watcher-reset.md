# B174: a watcher that read steadily was reset as unread

**Found by** an independent test of the fix for [B150](b150-unread-watch-keeps-room.md), which caused it.

**How it showed.** A gRPC watcher handled an event of 50 KB a second, behind a backlog. While another address kept 100 gets of 1 MB going, its stream ended with `Unavailable`.

**Cause.** grpc-go gives credit only after a quarter of its window, so a slow reader takes nothing for tens of seconds. And room counted as wanted by anyone who waited, though the other client waited only for its own share.

**Fix.** A response gives way only to a claimant that holds no more than its own party does or, within one party, its own connection. That goes for JSON too. The watcher now gets all 400 events.

**Cost.** None. A server still cannot tell such a reader from one that has stopped, so it loses its stream if one who holds less must wait.

**Test.** `transport.TestAnUnreadStreamGivesNoWayToOneWhoHoldsMore`.
