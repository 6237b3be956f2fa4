# The lab measures its own clocks

**`lab check` takes the offset between two generators' clocks from their records, and follows it through the run.** It no longer needs a fixed allowance.
On one machine, where the true offset is zero, four generators at 2,000 commands a second measured offsets of 0.5 to 1.1 ms, within 1.8 to 1.9 ms. The allowance used to be 50 ms by default.

## The problem

Virtual machines' clocks drifted 33 ppm apart. After half an hour they differed by more than the allowance, and correct reads were reported as stale.
A larger allowance hides real stale reads. `record.TestDriftInventsNoViolation` makes such a record.

## Options

| Option | Judgement |
|---|---|
| Require synchronized clocks. | It leaves the problem to the user, and nothing would check it. |
| Have the generators exchange timestamps directly. | It would give bounds of one hop. But they would need each other's addresses and an open port, and old records could not be checked. Not built. |
| Fit the offset that makes the order of revisions agree with real time. | It assumes the promise that is being checked: a part whose reads are all stale would pass for one whose clock is ahead. Not built. |
| **Treat a value that one part wrote and another saw as a message.** | It assumes only that no value is seen before it is made up. The record already has all that is needed. |

Each such message bounds the offset from one side, and the bounds widen by 500 ppm of the time since. An operation is given the widest interval that they permit, so the correction
invents nothing, unless the uncertainty is over 25 ms, where it is cut off so that two parts never get more than the old 50 ms.

## What it costs

The uncertainty is the shortest time from one part's write to another's read, which includes a commit. Staleness below that can hide, and a cluster whose every read is late widens it.
So it is printed, and a record in which it is typically over 25 ms is refused. The middle of the bounds is not taken as exact: paths in the two directions differ, as the
measured 0.5 to 1.1 ms shows, so that could invent violations on clocks that agree.
