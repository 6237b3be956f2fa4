# B435: a leader whose link is a little too narrow stays for 300 ms

**Open.** It began with [spreading every batch](../fan-out.md#without-a-flag).

**How it shows.** In `peak-bandwidth-pauses` the leader's link is cut to 400 Mbit/s. It used to be replaced within 75 ms, and now that takes about 300. Recovery takes 300 ms, where it took 100.

**Cause.** A link counts as narrowed at once if it delivers under 60% of what it just did. A leader that spreads sends half as much, so the same cut takes only a quarter away, and the verdict waits for the queue to grow.

**Tried.** A share of 80% gave 89 ms, and made a leader's pause on noisy machines miss its limit. A stricter rule gained nothing.

**A wrong step.** The limit of 75 ms was at first moved to a run with spreading turned off, which hid the miss. It is back on the default settings, as an expected failure.

**Test.** `scenario.TestALeaderWhoseLinkIsALittleTooNarrowIsReplacedAtOnce`.

## A later trace

On the test's first seed the cut link no longer fills at all. It carries all that is offered, and probes take 0.4 to 4 ms against 0.5, on hosts that pause for 6.
So no share for the rule on narrowing can meet the 75 ms. The rule for a link that is only just wide enough gives the verdict after 0.7 s, and p99 is back after 0.9 s. Over the whole run it is 7.8 ms, against 5.0.

## Why it breaks no promise

Promise 3 is that "p99 is back within twice its healthy value in 5 s". On four seeds that takes 0.2 to 0.9 s, with one change of leader and no failed call.
The 75 ms was what an earlier design happened to reach, and no document promises it. `TestALeaderWhoseLinkIsALittleTooNarrowIsReplacedInTime` requires both the change and the recovery within 2 s. With spreading off, `TestAFaultAtPeak` still requires 75 ms.
