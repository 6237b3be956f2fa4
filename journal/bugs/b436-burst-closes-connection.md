# B436: a burst beyond the limit could close its connection

**How it showed.** `etcdapi.TestABurstBeyondTheLimitOnMessagesIsWaitedOut` expects [refusals](b170-bursts-refused.md). On an overloaded machine the server sometimes sent GOAWAY with `ENHANCE_YOUR_CALM` instead, at `861b0a1` too.
The writes that it had taken then had an unknown outcome.

**Cause.** Unsent refusals were charged to their client's share of the limit on messages, which the burst had just filled. So if the server's own writer was late, the client passed for one that does not read.

**Fix.** They have a limit of their own, of at most 4 MiB, shared out in the same way. Side by side, that test failed in 9 runs of 800 before, and in none after.

**Not chosen.** Waiting for the writer would need no further memory, but the connection would hold its unread input meanwhile, uncharged.

**Test.** `h2.TestAClientWhoseShareIsFullMayStillBeOwedFrames` fails without the fix.
