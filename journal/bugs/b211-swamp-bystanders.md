# B211: a few heavy clients had light ones, and /health, refused

**Found by** an independent test of the fix for [B57](b57-starved-overload.md), which caused it.

**How it showed.** Three replicas of 0.2 core, and three connections with 200 puts of 16 KB under way each. A fifth of other clients' calls and of `/health` probes were refused, though no lease was in danger.

**Cause.** One renewal that waited 0.3 s swamped the door, and a swamped door refuses on the total that it holds. That is meant for more clients than answers, where equal shares cannot help.

**Fix.** A door is swamped only if 32 clients or more have calls there. It stays so only while it goes on refusing, so the state ends 3 s after the load even if renewals stay late.
Requiring a wait of 1 s instead was tried: with the pacing of connections gone too, B57's overloads again cost 703 of 1,500 and 297 of 300 leases, and in the simulator nothing was answered.
The three connections now have nothing refused.

**Second fix.** With 150 connections of four puts each, 76 of 674 bystanders' calls were refused. (At `93a7a42` 56 were, all from this module's client.)
Requiring more clients than recent answers ended that, but B57's overload from etcd's clients then cost all 300 leases, which is worse.

So the door stays swamped, but counts the bytes that each client has asked for in the last 3 to 6 s, refused calls included. One that has asked for at most a quarter of the average is light,
and light clients have a trickle of their own. Counting calls was not enough: a probe may be as frequent as the calls of a client that waits for each answer.

Beside 150 connections of four 16 KB puts each, 43 of 701 calls of three bystanders were refused before, and none of 729 after (three runs each).
Those bystanders each made up to five calls a second beside B57's overload from etcd's clients, in eight runs of each version (with B57's later fixes too). etcd's client had 128 of 260 calls fail before, and none of 326 after;
this module's 59 of 323, and none of 624; `/health` 443 of 695, and 34 of 642.

**Still open.** This module's clients stay away when they are told to, so a crowd of them asks for no more than a bystander does. Beside 1,500, 31 of 124 calls from etcd's client and 95 of 147 probes failed.

**Cost.** An overload from fewer clients, or through a relay that the replicas count as one, is met only by equal shares, as before B57's fix.
A client that asks for more than a quarter of the average still counts as one of the crowd, and so does a probe that is made often enough. While a crowd calls, each call costs an entry in a map.

**Test.** `admission.TestAFewHeavyClientsDoNotSwampADoor` and `TestSwampingEndsWithTheLoadThoughRenewalsStayLate`, which fail without the fix. `TestASwampedDoorTakesRenewalsAndLittleElse` now begins with a crowd.
`TestACrowdThatIsBeingAnsweredShutsOutNoLightClient` and `TestLightClientsGetOnlyATrickleFromASwampedDoor` fail without the second fix.
`TestAProbeIsServedBesideACrowdThatStaysAway` is expected to fail.

## Third fix: a client says what it holds back

A crowd that obeys hides its demand, so no rule at the door could tell it from a bystander. Each request of this module's client now says how many calls it has begun and not sent since the last, and a swamped door counts those too.
A client that says too little gains only the light clients' trickle. One that says too much is heavy itself, and makes others look light, which is how it was before.

`TestAProbeIsServedBesideACrowdThatStaysAway` now has its crowd say so, and passes. `client.TestAClientThatStaysAwaySaysHowMuchItHoldsBack` shows that the client does. Beside 1,500 real clients, 5 of 135 probes and 3 of 135 calls then failed, in [one run](../fleet-check.md).
