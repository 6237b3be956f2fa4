# B1532: retention by revisions kept far less than on etcd

**How it showed.** With Milvus' setting of 1,000 revisions, a watcher that was away for 20 s and 2,000 writes was told "compacted".

**Cause.** The flag was applied all the time. etcd applies it only when its compactor runs, so it keeps everything since the last run too, and its users' settings rest on that.

**Fix.** A policy from etcd's flags lags by the longest time between two such runs: five minutes in `revision` mode, and the period, up to an hour, in `periodic` mode. So at every moment the history has all that etcd's could have.

Trimming in steps, as etcd does, was not built. It would keep less on average, but just after a step it keeps less than an etcd that is at another point of its cycle.

**Cost.** A period of up to an hour keeps twice as much. The history still only borrows memory that the keys leave unused. The default is not one of etcd's flags, and is unchanged.

**Test.** `etcdflags.TestTheFlagsKeepAllThatEtcdWouldAtAnyPointOfItsCycle`.
