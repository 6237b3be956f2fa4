# B315: raised limits on requests stopped the program

**Problem.** The limits on a request's size and operations were constants, checked again as the log was applied.

**Options.** The leader could log its limits in each entry, as it does for cost. But a write that one replica let in would then fail under another's flags. Instead a replica applies its flags before the log, and
the store holds what is logged only to fixed ceilings. Old logs have nothing beyond the old limits, so they replay as they ran. For the same reason, a request beyond the defaults brings its own limit on cost.

The ceilings are 32 MiB, which is a peer's queue for the log, and 16,384 operations. A higher flag is lowered with a warning, since people write 2147483647 to mean no limit.
Nested transactions stay at 2,048, because the check for duplicates needs a set of all the keys for each. The arena gains a third size of page.

**A mistake on the way.** The first version applied a put of 10 MiB twice, in at least two of five runs. A relay lends an identity only to a command that passes `store.Check`, and sent any other on for the replica to refuse.
Now the replica ran it, and its hedge too. A relay now takes what is beyond the default limits for a write.

A native frame over the limit used to close its connection. A relay's flag may differ from the replicas', so the frame is now skipped and answered.

**Left.** Applying such a command is one step. On a busy machine, puts of 10 MiB brought verdicts for pauses of about 60 ms, and a change of leader.

**Tests.** `steadyhand.TestRaisedLimitsOnRequestsHoldEverywhere`, `store.TestALoggedCommandRunsWhateverThisReplicaWouldLetIn`, `relay.TestAWriteBeyondTheDefaultLimitsGetsAnIdentity`.
