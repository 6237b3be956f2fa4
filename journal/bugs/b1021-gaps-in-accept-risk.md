# B1021 and B1022: two gaps in `accept-risk`

**Found by** a review of what the journal admitted.

**B1021.** `client.AcceptRisk` went on without a member that was still reading its folder, and could lose its writes. Only the command had [the check](b267-risk-beside-starting-member.md).
It is now the client's, and the command uses that. The call takes up to 2 s longer, or half of its time, if a missing member's address is silent.
`steadyhand.TestAcceptRiskDoesNotGoOnWithoutAMemberThatIsStarting` fails without the fix.

**B1022.** A write that a replica had taken while it had no leader was sent to the new history's leader, and ran there. Its sender may have decided on it by a write or a lock that is now lost.
A replica now ends its writes when it leaves an era, as if they had timed out, and a leader drops a batch that was sent in an earlier one. A write that was logged already may still be kept, with its outcome unknown.
`sim.TestAWriteInFlightAtAnAcceptedRiskDoesNotRunInTheNewHistory` fails without the fix. A request of etcd's client that reaches a replica only afterwards names no history, and runs as a new one.

**An independent attempt to break it** found that B1022's fix holds, and found **B1024, which is open.** If all those present are empty, they know no client URLs, so a starting member is not asked unless it is among the command's endpoints.
`steadyhand.TestEmptiedMembersDoNotGoOnWithoutOneThatIsStarting` is expected to fail. No fix has been tried. A starting replica could answer on its peer port, so that the replicas make the check themselves.
