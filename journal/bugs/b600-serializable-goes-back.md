# B600: with forwarding, a serializable read at one endpoint could go back

**Found by** reading. A member of etcd answers from one state, which only advances. So a client with one endpoint reads its own writes, and the events that it was sent, even if it asks for a serializable read.
A replica did the same until it began to [forward](../forwarding.md). Then such a read went to any peer. And after the return it went to the replica, which could still lack a write that a peer had answered.

**Fix.** The Switch keeps a *floor*: the highest revision in any answer or watch response that it has passed on. A serializable read whose answer is below the floor at which it began runs again as a linearizable one.
A replica that is cut off gives the stale answer, since promise 4 has it answer, and there is no better.

Two other ways were weighed, and not built. Making every forwarded read linearizable would not cover the return. Naming the floor as the read's revision would fail after a compaction.

**Cost.** Each answer's header is read, and a forwarded call is copied. This was not measured. A read that runs again just as the quorum is lost times out.

**Test.** `forward.TestASerializableReadNeverGoesBack` and `forward.TestASerializableReadIsNoOlderThanAForwardedEvent` fail without the fix.
