# B299: one old disk overwrote an intact majority

Also B302, B320, B321 and B322.

**How it showed.** A cluster grew from one member, and the founder came back with a disk from before that, while cut off. It elected itself.
When the cut healed, the others copied its state, spliced its log into theirs, or hung. Meanwhile `status` exited with 0 (B302).
The simulator had missed it because it lost only disks that were a minority of *every* earlier set of voters, and the model had fixed members.
`sim.TestSeedsWithForks` was written first. Without the fix, 35 of its first 200 seeds served the wrong data, 46 left the fork unnoticed, 25 panicked and 9 hung.

**Cause.** Raft takes an index and a term to name an entry. The founder's election used a term that the cluster had used too, under the same lineage.
Two old disks of five do the same, or three of seven, if they were once all the voters.

**Fix.** A leader puts a random *mark* in its first entry, if it was elected unanimously or has at most one other voter, and in each change of the voters.
A lineage has the last 32 committed marks. The shorter of two logs is the beginning of the longer only if both have the same mark at its end.
Peers that conflict were already kept apart. What is new is that the side which the other's roster has outgrown stops, and logs nothing more.
`status` compares the lineages of all who serve. Marks play no part in the ID that clients see.

| Considered | Result |
|---|---|
| Begin an era at each lone election | Built earlier, in two lines, and it saved the majority. But every restart of a single member ended its clients' watches, the list of eras grew for ever, and two old disks got past it. |
| Stop any sole voter that hears of a newer roster | Not built. A disk that is merely old could no longer catch up. |
| Send only the latest mark | Not built. The side with the shorter log could not tell, and that may be the majority. |
| Mark the first entry that the leader *proposes*, and hold writes until that is applied | Built. Raft's own empty entry comes before it, so a fork that ended at once had committed an entry and no mark. 8 of 337 seeds failed, with a member that never caught up or whose hash differed. |
| Put the mark in Raft's empty entry | Chosen. Nothing need wait, and 1,500 seeds passed. |

**What else went wrong.**

- A run that was admitted by a false election, and heard of the growth before any mark was committed, stayed trusted. It now starts again as unconfirmed.
- A fork that never committed has no mark, but its terms could win an election. Reports show that: a later term, on a log too short to hold what is committed.
- The store took the marked entry for one from before revisions jumped, and dropped the jump after `accept-risk`. The simulator's check on revisions caught it. It is now applied as an empty entry.
- **B320.** In a cluster that went from three members to one and back, a removed member told an old disk that it was the sole voter, and that elected itself. A unanimous election now needs a log that reaches the roster's entry.
- **B321.** A fork that had stopped served again, if it was restarted while cut off. Its disk is now marked as not whole.
- A conflict made a replica ignore its machine's record, as if that were another cluster's. These conflicts now count as proof that the folder went back.
- The script `elected-amid-copy` read from a replica that served but needed one more copy, since two marked entries no longer fit in one of its appends. It now also waits until all have applied the same entries.

**Forgotten marks.** If the shorter log ends before the longer one's oldest mark, the voters decide. With the same voters the two agree, since a fork would have taken all of them.
Otherwise they are kept apart. That can refuse an honest disk, but to accept it would let a founder overwrite the majority by restarting 32 times. The model shows that, as `BUG_FORGOTTEN_AGREES`.
At first this also refused a learner that had lagged through so many restarts (**B322**, found by a seed). A log whose holder has no vote in it is now exempt.

**What cannot be closed.** Take two pasts. In one, a single member was switched off and on. In the other it grew, and its machine was then put back as it was before, and cut off.
The disk, the flags, the memory and all that arrives are the same, so the member does the same in both. In the first it must serve.
Only something outside the machine could tell them apart, and a single member would then depend on that for every restart. `existing` cannot be the sign, since a cluster that shrank to one has it too.

**Cost.** Each message between replicas is about 20 bytes longer, and about 12 more for each mark. That is counted from the encoding. The effect on speed was not measured.
