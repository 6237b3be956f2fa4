# B1117: two runs of one member made two majorities

**Found by** an independent test of restarts, on real processes. `cae2f07e` has it too.

**How it showed.** A machine was cut off and taken for dead, and its member was moved to another. The first came back, and later the network split with one run on each side. Both sides acknowledged writes, and granted the same lock.
A stray process that had been let in while the real one restarted did the same.

**Cause.** Floors were held only against the claims of restarted runs. A run that had never stopped stayed confirmed, and its peers believed it as soon as it answered a probe.

**Fix.** A member's floor now names the run that it lets in, and a unanimous election gives each elector one. A replica drops every message from any other run of that member that was let in too,
and whose log ends before a floor that the commit index has passed. Each quorum of the old run has a member that knows that floor, though it may not know of the commit. `status` says that two processes claim to be the member.

| Attempt | Why it was not kept |
|---|---|
| Look for the run's name in the rejoin entry | The entry is soon trimmed, and a run can be named a second time just as it is confirmed. The simulator's seeds then showed members that were shut out for good. |
| Tell the old run to give up its standing | It would ask to be let in again, and the two would take turns. Dropped by reasoning. |

**Cost.** If the old run is the one that is wanted, it must be restarted. After a power cut, records and rejoin entries have a floor for each voter, of about 26 bytes.
A first version set those at the founding too, which was enough to fail a test of catching up at 2 KiB a second. `cae2f07e` ignores the name, and gives none, so the fix holds for runs that a new leader has let in, among new replicas.
A run that starts with `--trust-disk` gets no floor and is held to none, so nothing tells it from a second.

**An independent attempt to break it** found that the first cases hold, but that two majorities can still form in two ways, and that the fix lets a stray process oust the rightful one: [B1121 and B1122](b1121-second-run-gaps.md). Their fix replaced this one's rule.

**Tests.** `steadyhand.TestTheRunThatAMoveLeftBehindMakesNoQuorum`, and `steadyhand.TestTheRunThatAMoveLeftBehindMakesNoQuorumAfterAPowerCut`.
