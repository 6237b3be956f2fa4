# B2370: a quota refused transactions that shrank its prefix, and a restart of all forgot a list's revision

**Who found it.** Two independent tests, one of clients' records and one of a shared cluster.

**How it showed.** At a limit of 55,000 keys, a transaction that deleted them all and put one was "too costly". One that put a key and then deleted the whole prefix was over the quota.
And with a retention of 1 s, a list's next page was "compacted" after all replicas had restarted.

**Causes.** The trial against the quotas charged the command for each deleted key that it looked at, although deleted keys cost nothing. It also left a key that is put out of the deletes, in whichever order they came.
Lists are known only in memory, whereas replaying the log restores the revisions' ages, so the first tick trimmed.

**Fix.** From version 5 the trial follows the operations in order, and charges for its visits only if it refuses. The limit on a transaction's keys bounds them, and a key can be deleted only once, but a refusal can be repeated.
A process that started with a log lets no revision age out until 30 s after it first knows of a leader. By then every list that is under way has asked for a page.

**What was not chosen.** Stopping the count once the transaction fits would still refuse one that needs all the room it frees, or that first deletes under another prefix.

**Cost.** A leader that has just restarted keeps up to 30 s more history, within the limit on memory.

**Tests.** `store.TestATransactionIsJudgedByWhatItLeaves`, `store.TestKeysThatATransactionDeletesCostNothingAtAQuota` and `sim.TestAListKeepsItsRevisionWhenAllReplicasRestart`.
