# B271: behind a load balancer, a relay kept sending range reads to a removed member

**Found by** an independent test of the clients.

**How it showed.** A relay's one endpoint was a TCP balancer, which led its second connection, for reads of many keys, to another member than its first. That member was removed.
Every range read then failed for good, and most other calls too. If it was only cut off, every range read timed out.

**Cause.** The relay took both connections to reach one member. It ignored the second's notices, and took a refusal there to mean that the first was not serving. The first's next notice
cleared that before [B51](b51-balancer-removed.md)'s new dial was due.

**Fix.** If the second connection's notices name another member, it is closed when that member is not serving, has no leader or is slow. Its reads are sent again, and the first connection is left alone.
No call failed in 40 s in either case. The Go client does not have the mistake: its second connections belong to a router of their own, which reads their notices.

That left out a member that hangs or is killed, as an independent test of the fix showed: the second connection's silence or end still took the first down, and with it unrelated writes.
Now it goes alone, unless its notices named the first's member. No call then failed in four runs of 20 s, three with a paused member and one with a killed one.

**Cost.** For 2 s such reads go by the first connection, where other calls wait behind a large answer. Reads that were sent to a hung member wait 2.5 s, each time that the balancer chooses it.

**Test.** `relay.TestASideLinkThatABalancerLedToAMemberInTroubleIsLeft` and `TestASideLinkThatFailsTakesItsMainLinkOnlyIfBothLedToOneMember`, which fail without the fixes.
