# B1720: a withdrawal that had no record passed for the end of a session

**Found by** an independent attempt to break [B1365](b1365-waiters-end-wrongly.md)'s fix, by reading, and then staged on a real replica.

**How it showed.** Two Lock calls waited with one lease at cluster version 3, and the later gave up. The earlier was held up until the upgrade had been finalized.
It then got "mutex: session is expired" though its lease lived, which is [B215](b215-delayed-lock-request.md)'s wrong answer.

**Cause.** `api.MayBeWithdrawn` asked whether the store keeps records *now*. What matters is whether it kept them when the key went. The same was true of a withdrawal that found the set full, once there was room again.

**Fix.** The store keeps one revision: a key that was created by then may have been withdrawn without a record. The finalize sets it, and a withdrawal that finds no room raises it.
For such a key the call goes by the history and the lease, as at version 3, and gets `Aborted`.

| Not built | Why |
|---|---|
| Each call asks at its join whether records are kept | It adds a comparison to every Lock, and misses a set that fills during the wait. |
| Never trust the lack of a record | Both calls of a key that a client has unlocked should get etcd's error. |

**Cost.** One number in state format 13, which is unreleased. A call that joined before the finalize, or before the set was last full, may get `Aborted` for a client's delete.

**Tests.** `steadyhand.TestAWithdrawalFromBeforeTheFinalizeIsNotTakenForAnExpiredSession` failed before the fix. `store.TestWithdrawalsHaveTheirOwnLimit` has the set that was full, in a copy of the state.
