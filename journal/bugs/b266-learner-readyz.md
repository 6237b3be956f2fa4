# B266: the documents had an upgrade wait for a learner's `/readyz`, which never passes

**Found by** an independent test of the operator's tools.

**How it showed.** A learner that had caught up answered calls, passed `/health` and told systemd that it was ready. Its `/readyz` gave 503, and the steps of an upgrade say to wait for that.

**Cause.** `/readyz` has etcd's check `non_learner`, which no document named.

**Fix.** The documents name it, and say to wait for `/readyz?exclude=non_learner`, which passed on a real learner. The program is unchanged.

**Test.** `gateway.TestProbes` already covers the check.
