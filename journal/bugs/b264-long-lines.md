# B264: a long line of waiters was refused, and kept its holder from unlocking (partly open)

**Found by** an independent test of the lock services. That the holder is refused too showed when it was reproduced.

**How it showed.** At a budget of 2 GiB, 1,500 Lock calls were made for one lock. On one connection 627 waited, and on eight from one address 702. The rest failed with `Unavailable`, as REFUSED_STREAM.
The holder's Unlock on such a connection failed in the same way, so the line did not move. With a connection for each call all 1,500 were served, as they were by etcd on one.

Apart from that, a Mutex or a Lock could not join a line of about 14,000 keys. It got the error that names `--max-command-cost`.

**Cause.** Open calls have a limit in bytes, a sixty-fifth of the budget, beyond the first few on each connection. A waiter counts as 36 KB, and gives nothing back until the holder lets go. Unlock counted against the same limit.

A contender's transaction writes its key and reads the head of the line, which means a look at every key in it. A write may [cost only so much](../../docs/capacity.md#what-a-command-may-cost).

**Fix.** When that limit is full, Unlock, Resign and Proclaim use the room that is kept for streams of renewals, as long as half of it stays free (`transport.Method.Releases`). The documents now give both limits.

An independent test of that fix found a holder still refused if it let go with a delete or a revocation, as a Mutex does, or had to log in first. So on a connection that has waiters, every brief call may now use that room.

**Still open.** Both limits stay. A contender that is refused has not joined, and may try again.

- A waiter took about 80 KB of resident memory, which is more than it is charged. So to admit more would break the budget. To hold further calls back in the client [lost leases](b219-renewals-behind-calls.md) when it was tried for B170.
  Raise `--memory-budget`, or use more connections or replicas.
- To find the head of a line cheaply takes another index, and to charge less for it a new edition of the rules, since all replicas must refuse the same commands. Neither was built.
  With `--max-command-cost` at 32 MiB a Mutex joined a line of 25,000. At 35,000 `--max-write-keys` refused it, which counts the line once for each branch.

**Cost.** While waiters fill the limit on calls, holders' calls, and others on the waiters' connections, can take up to half of the room for streams of renewals.

**Test.** `steadyhand.TestAHolderCanLetGoThoughItsWaitersHaveTakenAllTheRoom` and `TestAConnectionCanWriteThoughItsWaitersHaveTakenAllTheRoom`, which fail without the fixes.
`TestHundredsOfLockCallsCanWaitOnOneConnection` and `TestAMutexCanJoinAVeryLongLine` show what is open, and are expected to fail.

## The head of a line needs no sort

Two thirds of a join's charge were for sorting keys of which one is returned. Beyond the first 1,024, a range that wants only the oldest or newest key now keeps just the best so far.
From cluster version 3 each such key costs one look, whatever its length, and that range does not count against `--max-write-keys`. So a line can have about 49,000 contenders, which is more than a fleet of 40,000 has workers.

**Cost.** Joining a line of 45,000 took 15 ms on a busy machine. It is rationed like any costly command.

**Test.** `TestAMutexCanJoinAVeryLongLine` failed with 16,000, and passes with 45,000. `store.TestTheKeyThatIsPickedFromALongLineIsTheOneThatSortsFirst` checks the answers.
`TestAMutexCanJoinALineOfAnyLength` is expected to fail. To pass it takes an index by creation, for which every key would pay. The limit on waiting calls was left as it is.
