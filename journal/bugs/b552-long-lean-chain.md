# B552: a long history let a chain of lean files grow very long

**Found by** reading two changes together. A base is due when the chain is twice the size of one, and since [B510](b510-every-checkpoint-a-base.md) that size has the whole history.
But a [lean](../lean-checkpoints.md) file has some 45 bytes for a replaced value, whatever its size, and a start imports every such record. Two million took 0.84 s of processor time.
By that rate, a few busy keys with the default 1 GiB of history would gather 50 million records, and 20 s for each start. A client that compacts could have made that minutes.

**Fix.** While files are deferred, the history counts for as much as they take, since they span it. It still counts for up to the size of the keys, so a large state has no more bases than before.
The old floor stays, so the chain of a small state is now about 512 MiB at most, unless the deferred files are larger.

**Not built.** Counting omitted values towards the chain would bring a base for every few gigabytes of log, which is most of what lean files save a large state.

**Test.** `sim.TestALongHistoryDoesNotLetAChainOfLeanFilesGrow`. Without the fix, none of its 519 lean files was a base. It also fails if bases come more often than the history turns over.
