# B1220: a relay or a client began with a stranger, and kept it

**Found by** an independent test of the chart's arguments, as plain processes.

**How it showed.** Two clusters each replaced a pod, and one got the address that the other's had. Relays started while the old name was still cached.
9 of 36 read the other cluster's keys, acknowledged puts there, and refused their own two healthy replicas for good. `/readyz` passed.

**Cause.** A relay or a client took the first cluster that it heard serving for its own. [B22](b22-stranger-cluster.md) had admitted that.

**Fix.** Both hold back notices until `api.Poll` has chosen. It does once the endpoints that are still awaited could not outvote a cluster.
An endpoint that a cluster's members advertise counts for it unheard, so with the usual configuration the first notice still decides.
A client holds two connections, so two that agree are enough for it.

Moving later, once a majority is heard, was rejected: writes would be lost meanwhile, and a client whose endpoints are given away one by one would leave its cluster, which is B22.

**An independent attempt to break it** found that replicas which answer but do not serve had no say, since they name no ancestry. After a power cut, one stranger outvoted four.
They now count by their cluster's ID. Beside dead, frozen and restored endpoints, clients and relays had started within 1.1 s.

**What no rule can tell.** If half of the endpoints that answer lead to a stranger, nothing that a client is given says which cluster is meant.
A client can also be misled by two strangers among five endpoints, and its administrative calls before its first notice go unchecked. TLS with names of the cluster's own keeps all those out.

**Cost.** With three endpoints or more that are not advertised, such as relays, the first call waits for the second connection. If all the others are silent, it waits for 1 s, and at a relay for up to 2.

**Tests.** `relay.TestNeitherARelayNorAClientBeginsWithAStrangerAmongItsEndpoints` failed without the fix. `api.TestAPollChoosesTheClusterOfMostEndpoints` has the cases. On real processes none of 36 relays now chose wrongly.

## No choice while the endpoints disagree

**What was left.** A vote gives the wrong cluster whenever the stranger has half of the endpoints that answer, and it then takes writes with no error. "One against one" was called undecidable, and so it is. But a client need not decide.

**Fix.** The vote is gone: any endpoint that is against a cluster blocks it. While two clusters each have a leader, a client's calls fail with `api.ErrEndpointsDisagree`, which names two endpoints, and a relay does not serve.
The poll goes on, and connections are made afresh, so a corrected name or list ends the conflict. An endpoint that has been gone for 10 s loses its say. One that only restarts keeps it, or every waiting client would go over to the stranger at that moment.

One piece of evidence overrules a disagreement: that only one cluster advertises every endpoint. The list was then made for that cluster, as in the first report, where a name was stale. That is also the usual configuration, so its first notice still decides, with no further connection.

Otherwise a client must hear the others, and two that agree are no longer enough. It dials up to five at once, and then goes back to two.

| Wait for silent endpoints | Why |
|---|---|
| None, once the cluster has judged as many members slow | A frozen replica must not delay every new client. |
| 250 ms, or twice what the first took, if no more are silent than agree | A healthy one answers in about the time that the first did. A call with a timeout of a second still succeeds. |
| 1 s, if more are silent | As before. |

**Cost.** One stray address among unadvertised endpoints now stops new clients, where it was outvoted. etcd's client would send it a share of its calls.
A client of relays or of a load balancer opens up to five connections at its start, and so does one with authentication on, since members are withheld until a login. Beside a silent endpoint its first call takes 250 ms longer. No crowd was timed.

**The limit.** Take a client whose only answering endpoints lead to cluster X. In one run X is its own, and the silent endpoints are dead members. In another X is a stranger, and they are its own members, delayed.
It has received the same bytes in both. Promise 8 requires it to go on in the first run, so it does in the second. A list that is wholly a stranger's is the extreme case. Likewise, a restored copy beside a member without a leader looks the same whether
that member is forgotten or cut off. Only something that the client is given can tell these apart, such as a certificate with the cluster's own names.

Two gaps are choices, and not proofs. A client with more than five endpoints goes on once five agree. And a call to etcd's Auth or Maintenance service is refused once a conflict is known, but does not wait for the poll, since it may be meant for a member that does not serve.

**Tests.** `relay.TestNeitherARelayNorAClientChoosesWhileItsEndpointsDisagree` and `api.TestAPollChoosesNoClusterWhileEndpointsDisagree` replace the two above. `api.TestAConflictOutlastsARestartButNotADeparture` has the 10 s.

## An independent attempt to break it

New clients were given one endpoint of their own cluster, and one or two of a stranger's. All were real processes, and all answered promptly.

| Bug | What happened | Before | After |
|---|---|--:|--:|
| B1701 | The stranger had a dead member. Its verdict excused an endpoint that had not answered *yet*, so the first notice decided, and a put succeeded. | 45 of 80 | 0 of 80 |
| B1702 | A client's first call was `RoleAdd`. It went over gRPC before the conflict was known, and succeeded. This had been left as a narrow gap. | 159 of 160 | 0 of 160 |

**B1701.** A cluster that has given an address away has often lost a member too, so this is the usual case. A verdict now only shortens the wait, to 25 ms or twice what the first endpoint took.
To ignore verdicts would cost every new client 250 ms beside a frozen replica. To match a verdict with its endpoint needs the members' URLs, which are withheld until a login.

**B1702.** A gRPC call now waits for the poll while any endpoint serves. If none does, it goes on once all have been tried, or after a second, since it may be meant for a member that does not serve.

**A new client's first call,** as the median and the worst of 30, with five replicas on a busy machine. It had a token, so no login is counted.

| | Advertised endpoints, no users | With authentication on |
|---|--:|--:|
| Healthy | 20, 89 ms | 9, 35 ms |
| One replica frozen for 4 s | 19, 75 ms | 29, 134 ms |
| Two frozen | 10, 85 ms | 30, 253 ms |
| Three relays as endpoints, one frozen | 308, 356 ms | 256, 300 ms |

So the wait for a silent endpoint is bounded, but it is a cost that `dd9a6d4a` did not have. It lasts as long as a relay stays frozen, since no notice judges relays. The slowest calls had first dialled a frozen replica, which lengthens the wait that follows.

**A crowd** of 1,000 new clients made 5,416 to 5,802 connections with authentication on, and 2,039 to 3,575 without, in three alternate runs with no TLS. The replicas used 1.9 to 3.0 s of CPU, against 1.0 to 2.7.
So a client of more than five endpoints still asks only five. To ask all of a fleet's relays would multiply that cost, and it is misled only if all five that it draws are a stranger's.

**Tests.** `api.TestAStrangersVerdictDoesNotEndThePollAtOnce` and `TestAPollIsPendingOnlyWhileAnEndpointMayServe`. In `relay.TestNeitherARelayNorAClientChoosesWhileItsEndpointsDisagree` the gRPC call now comes first.

**Since then** the relay's test has been [replaced](../test-changes.md) by two in virtual time, in `client` and in `relay`.
