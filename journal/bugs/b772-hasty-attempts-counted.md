# B772: the lab counted its own hang-ups as failed commands

**Problem.** On a busy machine `lab run small-machines` failed: one command got "too many requests" while a greedy client wrote. So did six with a replica dead for 90 s.
Four bursts of greedy clients in 50 s gave 0 and 18, and on `8f1d38b1` 9 and 2.

**Cause.** The first guess was that the greedy reader had used up the memory for responses. But a build that printed each such error showed timeouts of 1.5 and 1.7 ms, for both of its run's two failures.
One counter in four is given up within 2.1 ms on purpose, and sent again, to test exactly-once. The lab sent it again only if the deadline had passed.
A client that is holding calls back ends one at three quarters of its timeout, with this error, [as documented](../../docs/capacity.md#more-load-than-the-cluster-can-answer).

**Fix.** That first attempt is now made again after this error too. On any attempt that has the scenario's timeout, the error still fails the command.
Changing the client's error would have hidden an overload from applications, and was not built. The bursts and the dead replica then failed no command, in one run each.

**Test.** `load.TestOnlyAHastyAttemptIsMadeAgainAfterARefusal` fails without the fix.
