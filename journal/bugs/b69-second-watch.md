# B69: Through a relay, a second watch ended the first

**Found by** independent tests of etcd's API and of histories.

**How it showed.** After a Compact, a client's second watch ended its first as compacted. On an idle cluster it stopped the first one's periodic notices.

**Cause.** The relay closed the first watch and made it anew, from a place up to 2 s old.

**Fix.** A stream that is alone on its feed keeps it. One that leaves a shared feed marks its watch as resumed ([B99](b99-resumed-watches.md)).

**Cost.** None.

**Test.** `relay.TestASecondWatchLeavesTheFirstAlone`.
