# B1203: waiters with tokens from elsewhere filled a relay's share for strangers

**Found by** reading ([K70](../admitted-faults.md)), and then shown on a real relay.

**How it showed.** Users logged in at a replica, and called Lock through a relay with a heap of 64 MiB. With 111 waiting, the next was refused. Logins need the same share.

**Cause.** [B620](b620-strangers-share-fills.md) moves a call's cost to its user at its first response. A waiter has none until it holds the lock.

**Wrong guess.** One user who logged in 160 times did not show it. It takes tokens that are new to the relay.

**Fix.** The caller is also identified again after each step of a Lock or Campaign. By the code, a watch's unread events already move to its user when its first watch is created. Only its small backlog does not, and a stream without room for that still goes on.

**Cost.** Each step takes the connection's mutex once more.

**Test.** `steadyhand.TestWaitersWithTokensFromElsewhereDoNotFillTheStrangersShare`, which fails without the fix.
