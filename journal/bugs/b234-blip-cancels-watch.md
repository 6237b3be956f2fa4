# B234: a one-way fault of 2 s ended a watch that required a leader

**Found by** an independent test of the clients.

**How it showed.** For 2 s, packets of the connections made to one follower's peer port vanished. `etcdctl watch` on that follower exited with "no leader". On etcd it outlasted 10 s of that.

**Cause.** A replica takes 3 s to notice such a fault ([B81](b81-deaf-member.md)), but ended those watches after 1 s without a leader. etcd waits for three election timeouts.

**Fix.** Streams of watches wait for 4 s, new ones too, since etcd's Go client is made to reopen them meanwhile. The watch then had its events after faults of 2, 6 and 10 s. `etcdctl` still prints the progress notices that come with each move.
This module's client has a wait of its own, which was left at 1 s, like that of renewals and logins, until [B258](b258-blip-ends-session.md).

**Cost.** Such a watch at a replica that is really cut off hears of it 3 s later.

**Test.** `etcdapi.TestAWatchOutlastsALackOfALeaderThatFailsOtherCalls` fails without the fix.
