# B72: A relay on the minority's side kept etcd's Go clients

**Found by** an independent test of the clients.

**How it showed.** With one of two relays cut off beside a follower, half of the writes failed and a quarter of the watches were silent.

**Cause.** A relay never said that it was cut off, and nothing set the stance of its gRPC server.

**Fix.** It is cut off while its best replica is leaderless, silent or gone, and its server then bounces calls and moves watches as a replica's does. If no replica can give the progress notice for 2 s, the relay gives its own.

**Cost.** A relay cannot tell an election of over half a second from a partition, so it bounces calls in both.

**Test.** `relay.TestEtcdsClientLeavesARelayOnTheMinoritysSide`, `relay.TestARelaySaysWhenItIsCutOff`. `relay.TestEtcdsClientLeavesARelayThatReachesNoVoter` passed before too, and keeps it so now that watches wait.
