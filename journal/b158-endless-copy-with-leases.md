# B158: with many leases, a restarted follower still copied the state again and again

**Found by** an independent test of the operator's tools, which tried B35 with leases.

**How it showed.** With a budget of 1 GiB, 1.5 million leases and 30 MB/s of writes, a restarted follower ended 11 to 21 copies in 45 s and never served.

**Cause.** The fix of B35 kept as much log as the small state is large, which covers the time to send it. The receiver then rebuilds it and syncs its file, and
more than that was written meanwhile. A receiver that was silent for 300 ms while it rebuilt was also taken for absent, and nothing was kept for it.

**Fix.** Nothing is estimated. A replica that copies reports the entry that its copy is as of, and afterwards the last that it has fetched, until it is level with the leader.
Every replica keeps the log from there, up to `CatchUpTailBytes` as before, and through a minute's silence.

**Cost.** A new field in reports. A peer that stalls during a copy makes the others keep up to an eighth of their budget of log, whatever the size of the small state.
A copy still cannot end if more than that is written while the small state is sent and installed.

**Test.** `sim.TestACopyEndsThoughItsReceiverIsSlowToInstallIt`, with a slow disk and with one long step.
