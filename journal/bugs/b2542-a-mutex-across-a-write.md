# B2542: a mutex that was held across a write to a peer stopped virtual time

**Found by** a fresh seed of the whole-node tests, 582410238104: one in about 900. Real replicas were not harmed, but such a seed fails CI.

**Cause.** A replica that could not call its peer sent on the connection that the peer had made. That write was blocked, and held `link.writing`. A part of a long message then came, and its acknowledgement waited for the same `sync.Mutex`, during which virtual time stands still.

**Fix.** The lock is a channel, as CONTRIBUTING.md requires. The log's own such lock has moved to `queue.IOLock`, for both. The transport's other long-held lock, `sender.working`, is waited for only while its holder cannot block.

**Cost.** Not measured: a send and a receive on a channel for each write to a peer.

**Test.** `peer.TestVirtualTimeGoesOnWhileAnAcknowledgementWaitsBehindAWrite` hangs without the fix.
