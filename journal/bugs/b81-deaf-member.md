# B81: a member that could call but not be called failed all its clients

**Found by** an independent test of the admitted limits.

**How it showed.** For 15 s the connections made to one member's peer port were broken. Every put through it failed, its watch was silent and a lease expired. On etcd one put failed.

**Cause.** A replica sent only on connections that it had made. A detour needs such a connection too.

**Fix.** A lane that has had no connection of its own for 250 ms sends on the one that the peer made, and goes on dialling. After 10 s it says so in the log.
A proxy that has hung takes bytes and breaks nothing, so a replica also closes its connections to a peer that has said for 3 s that it hears nothing.
The script now has no failed put, and 0.3 s of silence.

**Cost.** The greeting names its lane. A wrong peer URL no longer keeps out a member that can call the others, and shows only in the log. Where packets vanish or a proxy hangs, it takes 3 s to notice.

**Test.** `peer.TestAPeerThatCannotBeCalledIsSentToOnItsOwnConnections`.
