# B1920 to B1922: the link was measured by what was written and acknowledged

**Found by** two readings on real replicas: 44 Mbit/s of 100 while a client read large answers, and 5 of 1,000 just after a loss of 10% began.
A low reading holds clients back, and a low or a high one can replace a leader. [The link's owner](../link-owner.md#measured-by-the-device) has the options and the runs.

**B1920, fixed.** Answers counted as sent once a peer had acknowledged something that was written after them. But a socket holds up to 4 MB for a client that reads slowly.
The link seemed to carry those bytes when they were written, and to carry nothing when they filled it later. Any client could do that, and so could the HTTP/1 gateway, whose bytes were never counted.
In a model of the gauge, a link of 12 MB/s was said to have carried 62, and was then measured at 1.9. With twelve of etcd's clients that paused their reading, a real link of 100 Mbit/s measured 227.

**B1921, fixed.** The device counted as having a queue if a connection had more memory in it than the new data that it had sent since the last look. That memory includes about 1 KB for each packet,
and only the unacknowledged bytes bounded it. A connection that repairs a loss has many of those, and sends no new data, so one packet on its way out was a queue.
The rate was then that of the acknowledgements, which is the pace of TCP's recovery. In the model, an idle link of 125 MB/s measured 0.9.
This cause was read from the code and reproduced only in the model. Two short real runs with that loss did not show it, so it is not proved to be the cause of the reading of 5.

**Fix.** The rate is the device's own count of bytes. A queue must exceed all that the connection has sent since the last look, with retransmissions and overheads. Acknowledgements play no part.

**B1922, open.** What clients' sockets hold is beyond the owner. If several slow readers resume together, their answers fill the device, and the log and the probes wait behind them.
The owner reports almost none of that wait as load, so the detector may blame the replica. Real leaders drew verdicts in this case, but on a machine too busy to show why.
`TCP_NOTSENT_LOWAT` on clients' sockets would shrink what each can hold. It was not tried, since it changes the path of every large answer and needs measuring.

**Tests.** In `linkowner`: `TestAnswersThatWaitForSlowReadersDoNotChangeTheMeasure`, `TestPacketsThatAreSentAgainAreNoQueue` and `TestAQueueThatSlowReadersMakeIsKnownToBeLoad`.
