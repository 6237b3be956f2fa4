# B216: etcd's Go client took over 5 s to leave a starved replica

**Found by** the referee's `slow-leader` with etcd's client, 3,000 clients and 15,000 writes a second, on a quiet machine.

**How it showed.** With one replica held to 5% of a core, 14 of 15 runs on four commits failed calls, from 3 to 1,724, and in five the recovery took from 5,100 to 7,750 ms. Three earlier runs at `f4dd211` had been clean.

**Cause.** A build that logged it showed the replica taking 3.5 to 7.7 s to write its 3,000 goodbyes. Other work made way for only 2 s. Then the loop, and the clients that had been sent away and were dialling again, took most of what CPU there was.

**Fix.** Both make way for up to 5 s. In six runs the recovery took from 2,550 to 4,350 ms. Four failed no call, and two failed one each, of 1.1 million. That is [B230](b230-starved-replica-fails-calls.md).

**Cost.** A starved replica with thousands of etcd's clients may accept no connection, and tell its peers nothing, for 5 s, where it was 2.

**Test.** `etcdapi.TestGoodbyesThatTakeSecondsStillGoBeforeNewConnections` fails without the fix. So does `node.TestTheLoopMakesWayForGoodbyesThatTakeSeconds`.
