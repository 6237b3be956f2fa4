# B54: KeepAlive gave up on a live lease once a commit took 2 s

**Found by** an independent test of the Go client.

**How it showed.** With 2.2 s a sync on a majority, a session of 20 s ended while the cluster had 20 s left on its lease.

**Cause.** Each renewal was abandoned after 2 s. Every one was applied, and none was heard.

**Fix.** A renewal goes on for as long as KeepAlive still wants one. After 2 s another is sent beside it, up to four. Delay beyond
2 s is taken off the TTL that is reported, so it is overstated no more than before.

**Cost.** None.

**Test.** `TestKeepAliveOutlastsSlowCommits`. `TestRenewalsEndWithTheirKeepAlive` guards what the timeout was for.
