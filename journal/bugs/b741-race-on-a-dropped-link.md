# B741: a data race as a relay drops a link

**Problem.** `steadyhand.TestRollingForwardBackAndForwardAndFinalizingFailsNoCommand` failed under the race detector: two replicas that were forwarding ended with a report.
Since `b96f96db`, `converse` gave `socket` a new value after a callback that closes it had captured the variable. A link that is dropped at that moment
could close half of each value, and crash the relay or replica. No such crash was seen. The detector needs only a link that is dropped before its peer has answered, as a restarting one has not.

**Fix.** The variable is assigned once. The other callbacks that close a socket were searched for the same mistake, and none has it.

**Test.** `relay.TestALinkMayBeDroppedBeforeItsPeerAnswers` fails under the detector without the fix.
