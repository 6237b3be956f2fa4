# B96: a healthy replica kept a "cpu" verdict on a quiet cluster

**Found by** an independent test of the clients.

**How it showed.** After a job of large transactions and one short pause, a follower was "short of CPU" for as long as the cluster stayed quiet. Once a healthy leader was replaced for it.

**Cause.** The time to apply a command is measured over 496 of them, and never aged. Replicas' last windows covered different commands, and the verdict stood on those figures.

**Fix.** A figure holds for 3 s, and samples that are older than that are dropped.

**Cost.** Below about 170 writes a second, the time to apply them is no evidence. The other rules still hold there.

**Test.** `health.TestACostIsForgottenWhenWritesStop`.
