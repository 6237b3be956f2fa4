# B23: an acceptance of risk that had lapsed still decided an election

**Found by** an independent test of suspected faults.

**How it showed.** One member was paused, or its messages held, for 35 s from the moment of `accept-risk`, which ended without a leader.
Later its vote or its report elected a leader that lacked an acknowledged write, though the member with that write was back.

**Cause.** The campaign had no deadline, and a peer's word that the risk was accepted counted from when it arrived.

**Fix.** A report gives the deadline on the *recipient's* clock: the time of the recipient's latest report, plus what is left. No delay can
make that later than the true one. The campaign keeps the deadline, and counts no vote after it, nor once a voter that it began without is
present.

An election that is won in time stands, even if the winner is then paused and the command never sees it.

**Cost.** One field of reports has been replaced. The acceptance lapses sooner, by the age of a report, at the other members.

**Test.** The scripts `lapsed-risk-late-vote`, `lapsed-risk-late-report` and `risk-overtaken-by-return` of `replica.TestScripts`. Each elects a leader that lacks the write without the fix, and has a planted bug.

The run on real processes that showed the late report stopped getting through its set-up after the fix for [B81](b81-deaf-member.md). Its proxy held only the connections made to one member,
and the others now send on that member's own, so the risk was accepted in time. It was repeated with both ways held, and the same timing and checks. It lost the write
at db2dd87, and on the present code with the planted bug. It lost nothing on the present code, or at db2dd87 without the `accept-risk` (one run each).

Since [B267](b267-risk-beside-starting-member.md) the run that showed the late vote stops in its set-up too. The command first waits for the paused member, by when the others miss it, and it is refused at once.
With `--timeout=200ms`, and the same steps and checks, it lost the write at db2dd87, and nothing on the present code (one run each).
