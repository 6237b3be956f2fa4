# B1870: a relay that stopped never answered a lock's join

## The problem, and how we knew

The [tests of whole nodes](../whole-nodes.md) require that no goroutine is left a minute after everything has stopped.
In 2 of the first 60 seeds, a handler of the Lock service was still waiting for the answer to its first write, in a process that had ended.

That write is a *lasting* call: the relay keeps it for up to five minutes while no voter can be reached, since its outcome decides whether a key must be withdrawn.
When `Relay.Run` ended, it removed its voters and routed each call once more. That refuses an ordinary call, but a lasting one went on waiting for a loop that no longer ran.
A write that was waiting for room for its result would have done the same.

The harm was small. No answer was wrong, and a relay's process exits soon afterwards. A replica that forwards has a relay of its own, and outlives it when it reads its folder again, so there the handler stayed for five minutes.

We first suspected `Replica.Close`, which moves the clock on by less than such a call's deadline. But it also marks the replica as stopping, which ends those calls.

## The fix

`Run` ends by answering every call that is left, whatever it was waiting for. One that may have run is told that its outcome is unknown.
The alternative was to add "unless stopping" to each reason for waiting, which the next such reason would have missed.

`relay.TestARelayThatStopsAnswersAJoinThatAwaitsItsOutcome` fails without the fix.
