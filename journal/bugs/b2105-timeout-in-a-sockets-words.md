# B2105: an inspection's timeout could be reported in the socket's words

**Found by** repeating the unit tests on a busy machine. `survey.TestAFrozenReplicaIsNotWaitedFor` failed once in 865 runs.

**How it showed.** If the deadline came while a dial was under way, `client.Inspect` could return "i/o timeout", which is not the context's error. `steadyhand status` then printed that in place of "no answer within".

**Cause.** The socket and the context each have a timer for the same deadline, and the socket's could fire first.

**Fix.** A call that fails at or after its deadline waits for its context to end, and returns the context's error.

**Test.** `client.TestAnInspectionWhoseDialOutlastsItsDeadlineEndsWithItsContext` fails without the fix.
