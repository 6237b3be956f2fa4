# B591: a stream's progress could go back when it returned from the relay

The switch moved its cursors at the answer to its own progress request, but not at the answer to a client's. A client that asked just before the stream came back
was told revision 3 by a peer, and then 2 by the replica. No event was lost or repeated.

**A wrong guess.** The first test passed. The rig's peers were a hub that gave places, which a relay does not. They now give none.

**Fix.** A move takes each watch up to the last answer that came after its creation. Moving all cursors at each answer also passed, but visits every watch on the state loop.

**Tests.** `forward.TestProgressDoesNotGoBackWhenAStreamReturns`, which failed first, and `forward.TestProgressSpeaksForNoLaterWatch`.
