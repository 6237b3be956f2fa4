# B211: a few heavy clients had light ones, and /health, refused (partly open)

**Found by** an independent test of the fix for [B57](b57-starved-overload.md), which caused it.

**How it showed.** Three replicas of 0.2 core, and three connections with 200 puts of 16 KB under way each. A fifth of other clients' calls and of `/health` probes were refused, though no lease was in danger.

**Cause.** One renewal that waited 0.3 s swamped the door, and a swamped door refuses on the total that it holds. That is meant for more clients than answers, where equal shares cannot help.

**Fix.** A door is swamped only if 32 clients or more have calls there. It stays so only while it goes on refusing, so the state ends 3 s after the load even if renewals stay late.
Requiring a wait of 1 s instead was tried: with the pacing of connections gone too, B57's overloads again cost 703 of 1,500 and 297 of 300 leases, and in the simulator nothing was answered.
The three connections now have nothing refused.

**Still open.** With 150 connections of four puts each, 76 of 674 bystanders' calls were refused. (At `93a7a42` 56 were, all from this module's client.)
Requiring more clients than recent answers ended that, but B57's overload from etcd's clients then cost all 300 leases, which is worse.

**Cost.** An overload from fewer clients, or through a relay that the replicas count as one, is met only by equal shares, as before B57's fix.

**Test.** `admission.TestAFewHeavyClientsDoNotSwampADoor` and `TestSwampingEndsWithTheLoadThoughRenewalsStayLate`, which fail without the fix. `TestASwampedDoorTakesRenewalsAndLittleElse` now begins with a crowd.
`TestACrowdThatIsBeingAnsweredShutsOutNoLightClient` is expected to fail.
