# B2301: an emptied minority founded a second cluster

**Found by** an independent test of the limits that the manual admitted, on real processes.

**How it showed.** At the emptied member, a caller with no credential read a key as absent, had a put acknowledged, and was granted a held lock. The put was lost when the cut ended. There were three ways:

- Two founders of what were now five. That needed no partition: in 5 of 32 boots, the members' calls came later than the 200 ms for which the founders listened.
- A lone container that had grown to three, made again from its first flags. Release 0.5.0 had waited.
- Three founders of what were now seven.

**Cause.** Only a sole founder that advertised a real address needed `init`. "Several founders need no mark, since each waits for all the others" holds only until the cluster outgrows them. The container's exception came from [B1534](b1534-founders-that-etcd-starts.md), and had already bred [B1910](b1910-emptied-member-founds.md).

**Fix.** One or two founders that other machines can reach need `init`, whatever they advertise. That deleted the container's wait, its refusal, and the guesses from its name and client URLs.
Three or more still start from etcd's flags, so the cluster [does not outgrow them](../outgrowing.md) until their flags have changed. Nothing else can help there: three emptied founders that are cut off have the very inputs of a first start.

A founder that still needs `init` ignores the call of a fellow founder. Otherwise it would take an identity from that call, and `init` would then refuse its folder.

**Cost.** One command for each such founder, and three restarts before a seventh voter.

**Tests.** `steadyhand.TestALoneContainerNeedsInit`, `steadyhand.TestTwoEmptiedFoundersOfFiveFoundNothing`, `steadyhand.TestThreeEmptiedFoundersOfSevenFoundNothing`, `steadyhand.TestTheSecondOfTwoFoundersCanStillBePreparedOnceItHasBeenCalled` and `node.TestWhichFoundersNeedInit`.
