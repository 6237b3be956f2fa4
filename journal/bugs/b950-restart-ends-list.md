# B950: a list lost its revision when the replica that served it restarted

**Found by** an independent test of the state and its storage.

**How it showed.** A paged list had outlasted the retention. Its follower was restarted, and the next page, 6 s after the last, got "required revision has been compacted". Had the follower stayed down, it would have been served.

**Cause.** The leader spared the oldest revision in each peer's latest report. A new run knows no readers, and said so at once. A copy of the state forgets them too.

**Fix** (`replica/retention.go`). When a peer restarts or begins a copy, every replica adopts the readers of its last report for 30 s, and reports them as its own. So they outlast a restart of each member in turn.
Keeping every reported read for 30 s would have been simpler, but doubles the time for which any list holds the history.

**Cost.** After a restart, a list that has stopped can hold its revision up to 30 s longer.

**Test.** `sim.TestAListKeepsItsRevisionWhenTheReplicaThatServedItRestarts` fails without the fix.
