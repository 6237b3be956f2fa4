# B2303: a new client or relay wrote to a stranger's cluster, and stayed there

**Found by** an independent test of the limits that the manual admitted. One endpoint was stale, and led to another cluster. The client's own were paused for 3 s, or being restarted.
Its puts were acknowledged by the stranger, after 1 s or after 4 to 16 ms, and still were 15 s later.

**Cause.** [The poll](b1220-first-cluster-is-a-stranger.md) went on once no endpoint was awaited, however few had agreed, and then closed for good. That entry argued that the client has received the same bytes as one whose other endpoints are dead.
That is so only for a list that the cluster does not advertise at all. It also overlooked that the client can go on listening.

**Fix.** `api.silence` keeps the endpoints that have never answered, and that the answering cluster does not advertise.

- If that cluster advertises every endpoint that has answered, the list was written in advertised addresses. If the cluster then knows only one of the list, or under half, the cluster is not used. After 1 s calls fail with `api.ErrEndpointsInDoubt`, which names both sides, and a relay does not serve. That ends when one of the silent endpoints answers.
- Otherwise the cluster is used, and those endpoints are dialled every 5 to 8 s. If one answers for an unrelated cluster that has a leader, the client closes its connections and fails every call, until that endpoint is taken off its list.

With authentication on, the members come only with a login, so the first rule is applied then.

**Options that lost.** To require a majority of the endpoints in every case would stop each new client of a tier whose zone is down, and that list is right. To give up doubting after some seconds would only move the fault to longer pauses.

**Still open: [B2420](b2420-stranger-behind-silent-endpoints.md).** A list of relays, balancers or unadvertised names with a stranger in it, or one that is mostly a stranger's members, can still take writes until the client's own cluster answers. Nothing that the client has received tells it from a right list with dead endpoints. A list of more than five is believed once five agree.

**Cost.** A new client whose list is half or more departed members is refused until the list is corrected, where it used to go on. So is one that lists members that have yet to be added. A client makes a dial every few seconds to an unadvertised endpoint that has been dead since it began.
If that address is later given to another cluster, the client stops, as a new one would.

**Tests.** `wholenode.TestNobodyBeginsWithAClusterThatKnowsFewOfItsEndpoints` and `client.TestAClientDoesNotStayWithAStrangerOnceItsOwnClusterAnswers` fail without the fix. `wholenode.TestANewClientOfRelaysDoesNotWaitForADeadOne` guards the right list, and two tests in `api` have the cases.

## B2517

**Found by** an independent attempt to break this fix, with lists that mix relays and members. A working client failed every call once a listed member *returned*, since that made its dead relays evidence. And a new client of two relays and two members was refused while both relays were down.

**Fix.** Only the endpoints that had answered at the start can be such evidence, and only if the cluster advertises them all. One that answers late for the same cluster ends the doubt for good. Exactly half is doubted only in a list of two.

**What is left.** A new client is still refused while all its relays are down, if they outnumber its members, or if it has one of each. It has then received just what the client of a stranger has.

**Tests.** `api.TestAMemberThatReturnsRaisesNoDoubt`, and a case of `api.TestAPollDoubtsAClusterThatKnowsFewOfTheEndpoints`.
