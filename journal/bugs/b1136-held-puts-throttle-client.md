# B1136 and B1138: puts that a short disk held back failed their client's other calls

**Found by** an independent test of the fix for [B241](b241-short-disk-and-restart.md), which caused it.

**How it showed.** Of three replicas one was dead, and another program left the other follower 20 MiB. Steadyhand's client put from eight goroutines, and also read and deleted.
In two runs, 53 and 46 of its 219 reads ended in "too many requests", and 15 and 17 of its 44 deletes.

**Cause.** The refusal of a put told the client to stay away for 100 ms. The client takes that for overload, and throttles all its calls, oldest first. The refused puts also kept their places in its window of writes.

**Fix.** `refuseBeyondRation` no longer sends away the sender of such a put if it has a session. The client's backoff and retry budget pace the retries. That alone mended the reads, but 15 deletes still failed.
So a refused write also gives up its place in the window until its retry is paid for (`writeWindow.enter`). No read or delete then failed in three runs.
With all three disks short, 57 reads and 17 deletes had failed. Now at most one of each times out after 2 s, in three runs. So do up to two reads and a delete of a client that makes no puts, in six: the logs stop for about that long.

**Cost.** A refused put may wait longer for its retry, and then queues for the window again. By reading, a large put of etcd's client at a relay is now refused at once in such a shortage, as a small one is. Neither was measured.

**Tests.** `sim.TestAPutThatIsHeldBackDoesNotSendItsClientAway` and `client.TestRefusedPutsLeaveTheWindowToDeletes` each fail without their half of the fix. The second also bounds the retries.

## B1138: a retry waits behind the refused puts

It was found by reading the fix. The puts used up the retry budget, which serves the oldest first. A read or delete that itself needed a retry waited behind them, and could time out.

**Fix** (`client/retries.go`). A put, a grant or a transaction with a put that is refused for want of room waits in a lane of its own, with its own budget. No message changes.
Letting reads go first was considered, but one that always fails could then starve the writes.

**Cost.** While such writes are refused, a client may make one more retry a second, and one more for every twenty writes.

**Test.** `client.TestARetryDoesNotWaitBehindRefusedPuts` was expected to fail, and now also covers deletes. The bug was never shown on real processes.
In nine runs of the case above after the fix, two reads and two deletes timed out after 2 s, of some 2,300 calls. The logs stop for about that long.
