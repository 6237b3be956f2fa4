# B1900: the consensus loop could sleep while results waited for it

## The problem, and how we knew

It was found by reading, in [a check of the speed work](../check-of-reuse.md), and was never released. It was not seen in a real run.

Since [B1830](b1830-flood-changes-the-leader.md) the consensus loop takes the state loop's results for one slice of time, and keeps the rest for its next step.
That next step did not look at the queue. A queue signals only when its first item comes, and the loop's `select` may use that signal up between the two steps.
The loop then slept, with newer results in the queue and no signal to come for them or for any behind them.

No answer was wrong. Any message, call or timer woke the loop, so the delay was at most the 50 ms of `IdleProbeEvery`, and only the last calls of a burst could meet it.

## The fix

A step that has passed on such a rest reports that there may be more, so the loop goes round once more and looks.
Taking from the queue in the same step would also do, but needs a second test of the slice, and saves only one step after a slice that was full.

`node.TestTheLoopIsNotLeftToSleepWhileResultsWait` fails without the fix.
