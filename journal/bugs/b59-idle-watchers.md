# B59: idle watchers slowed every write

**Found by** an independent test of hostile clients.

**How it showed.** 40,000 idle watchers on chosen ranges made nearly all of another user's puts time out. 192,000 idle streams with an unanswerable progress request made each put 25 times slower.

**Cause.** The priorities of the tree of watched ranges were a fixed series, so a client could make it a list. And every step looked at every stream that was owed a progress notice.

**Fix.** A priority is now a hash of the range with a random seed; the tree's shape decides no result. A progress request that must wait is filed under the revision that it waits for, or
set aside until its stream has room or has caught up, and those that are due are answered within the step's budget. In the same runs no put failed, and the median stayed at 1.5 ms.

**Cost.** None.

**Test.** `watch.TestChosenKeysDoNotUnbalanceTheIndex`, `watch.TestProgressRequestsThatMustWaitCostAPumpNothing`.
