# B54: KeepAlive gave up on a live lease once a commit took 2 s

**Found by** an independent test of the Go client.

**How it showed.** With 2.2 s a sync on a majority, a session of 20 s ended while the cluster had 20 s left on its lease.

**Cause.** Each renewal was abandoned after 2 s. Every one was applied, and none was heard.

**Fix.** A renewal goes on for as long as KeepAlive still wants one. After 2 s another is sent beside it, up to four. Whole seconds of delay beyond
2 s are taken off the TTL that is reported.

**Cost.** That TTL may be overstated by up to 3 s, where it was 2 s. etcd's client overstates it by the whole delay.

**Test.** `TestKeepAliveOutlastsSlowCommits`. `TestRenewalsEndWithTheirKeepAlive` guards what the timeout was for.
