# B161: a Lock's withdrawal that was refused for overload was not made again

**Found by** reading the code while mending [B140](b140-unanswered-join.md).

**How it showed.** In a test, a failed call's withdrawal got "too many requests", and its key stayed in the line.

**Cause.** Only timeouts and `Unavailable` counted as reasons to try again.

**Fix.** That refusal does too.

**Cost.** None.

**Test.** `etcdapi.TestAWithdrawalThatFindsNoRoomIsMadeAgain`, which fails without the fix.
