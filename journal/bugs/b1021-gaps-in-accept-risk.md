# B1021 and B1022: two gaps in `accept-risk`

**Found by** a review of what the journal admitted.

**B1021.** `client.AcceptRisk` went on without a member that was still reading its folder, and could lose its writes. Only the command had [the check](b267-risk-beside-starting-member.md).
It is now the client's, and the command uses that. The call takes up to 2 s longer, or half of its time, if a missing member's address is silent.
`steadyhand.TestAcceptRiskDoesNotGoOnWithoutAMemberThatIsStarting` fails without the fix.

**B1022.** A write that a replica had taken while it had no leader was sent to the new history's leader, and ran there. Its sender may have decided on it by a write or a lock that is now lost.
A replica now ends its writes when it leaves an era, as if they had timed out, and a leader drops a batch that was sent in an earlier one. A write that was logged already may still be kept, with its outcome unknown.
`sim.TestAWriteInFlightAtAnAcceptedRiskDoesNotRunInTheNewHistory` fails without the fix. A request of etcd's client that reaches a replica only afterwards names no history, and runs as a new one.

**An independent attempt to break it** found that B1022's fix holds, and found B1024.

## B1024: emptied members passed over one that was starting

**How it showed.** If all those present were empty, they knew no client URLs. So a starting member was not asked unless it was among the command's endpoints, and the cluster went on without its writes.

**Fix.** A replica takes its peers' connections while it reads its folder. After 250 ms it sends each a notice, and holds the connection until it can answer. A replica that has had that notice from a voter refuses the risk itself.
The notice has the form of a refusal, so `cae2f07e` just calls again. The client keeps its own check, which also sees a starting member of that release.

Two other designs were dropped by reasoning. To ask the missing members when the risk is accepted would add their timeout to the command's. To refuse callers outright would delay the call that tells an old sole voter of the others.

**Cost.** A starting member whose machine vanishes bars the risk for up to 10 s more. One that has yet to open its ports, or that cannot be called, is still missing.

**An independent attempt to break it** had the risk refused beside a starting member, with new and old peers, but the command's own check came first, so the replica's was not shown.

**Test.** `steadyhand.TestEmptiedMembersDoNotGoOnWithoutOneThatIsStarting`.
