# B77: a client that started during an election never found the other members

**Found by** an independent test of the Go client.

**How it showed.** Clients given three of five members connected while there was no leader. Long after, they failed when those three were unreachable.

**Cause.** Members come only in a connection's first notice, or when they change. A list from a replica without a leader is not believed, and the client dropped it.

**Fix.** Each connection keeps its list, as a relay's does, and it is offered again with every notice. That also restores the found members after `SetEndpoints`.

**Cost.** None.

**Test.** `TestAClientThatStartsDuringAnElectionFindsTheMembers`.
