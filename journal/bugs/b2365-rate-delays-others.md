# B2365: one user's rate delayed other users' writes, and a pause refused a user within its rate

**Who found it.** An independent test of a shared cluster.

**How it showed.** Beside a user whose puts each waited for a rate of 5, another's took 60 ms and not 2. And for 4 s after a pause of 5 s, a replica refused a user who made 80 calls a second of 100.

**Causes.** A server takes 50 ms without an answered write for a sign that it is stuck, and holds new ones. A write that waited for its rate counted. After a pause, the peers' reports were charged as if their calls had just been made.

**Fix.** The throttle tells a call's server that it waits. The gate on writes and the gate on hedges then stop timing it, and a replica tells a relay, which does the same.
The test through a relay at first passed without the fix. The relay hedged each waiting put, so it counted two or three times, and a user who made one put at a time was refused. A relay now sends no hedge until the wait is over.

Each user has a second schedule, whose savings have no limit. For 1 s after a replica hears a peer that was silent for over 250 ms, or finds such a gap in its own steps, it goes by that one, back to the start of the silence.
At first a new schedule had those savings too. A rate of 100 that was set just after a partition then let 1,819 calls through in 10 s.

**What was not chosen.** A time in each report would mend only half. The calls that waited in the paused replica's sockets also come at once, and it then reports them to the others, or sends their clients there.

**Cost.** For that second, a user may burst by what it left unused during the pause. Over time it gets no more than its rate. Calls that a paused *relay* has bunched still count as a burst. Steadyhand's own client still hedges a call that waits.

**Tests.** `wholenode.TestAWaitForOneUsersRateHoldsUpNoOther`, `wholenode.TestAStalledReplicaRefusesNobodyWithinTheRate` and `throttle.TestAfterAPauseAUserMaySpendOnlyWhatItLeftUnused`.
On real processes and a busy machine, the other user's puts took 2 ms at the median, and 0 of 1,841 puts were refused after the pause.
