# B2362: the Python worker never returned from an outage of every endpoint

**Found by** an independent test of the examples. After 3 s without a network, `examples/worker.py` failed every call, lost its lease, and did not exit. It did the same with etcd.

**Cause.** While it has no connection, its calls fail at once. Nothing then drives gRPC 1.51's sockets but a poll every 5 s, and no new connection becomes ready.

**Fix.** The example and the table of settings make that poll every 100 ms. The Node worker did not have the fault.

**Cost.** An idle Python worker wakes ten times a second.

**Test.** `tools.TestADirectWorkerReturnsFromAnOutageOfEveryEndpoint`, for both workers.
