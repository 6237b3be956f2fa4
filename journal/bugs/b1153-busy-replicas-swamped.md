# B1153: busy replicas refused nearly everything for a slow one's renewals, or a brief stall

**Found by** a search in the simulator for the cause of [B945](b945-across-zones.md).

**How it showed.** Two replicas went slow in a burst, and the other three carried it with about 95% of their processors. They then refused three commands in four as too many, for 8 s, while half idle. 339,660 failed.

**Cause.** A frontend is *swamped*, so as to save leases, when renewals are 300 ms late while most replicas are saturated. That lasts 3 s or more, and clients stay away for up to 4.5 s after it.
It was meant for [replicas that answer next to nothing](b57-starved-overload.md), but two everyday things met the test.

- Late renewals at *any* replica counted, and a slow one nearly always has some.
- With two out, a stall of 400 ms in one of the rest makes every renewal late. A replica counts as saturated for 2 s after it last was.

**Fix.** The renewals of a peer that is accused, has a verdict or has a smaller quota do not count. And the state begins only at a frontend that is saturated at that moment,
and has more clients waiting than it has lately answered calls. Renewals must be 800 ms late to begin it, and 300 to prolong it.

| Commands answered a second at the worst, of 100,000 | Before | Without slow peers' renewals | And more clients than answers | And saturated now |
|---|--:|--:|--:|--:|
| Two have small quotas | 25,000 | none fails | | none fails |
| Two are frozen, and a third for 450 ms | | 20,000 | none fails | none fails |
| The same for 900 ms | | 20,000 | 81,000 | none fails |

The 800 ms came last, from real replicas. They had 0.6 core each and 5,000 commands a second. Two were frozen, and then a third for 500 ms.

| Real replicas, three seeds | Failed | p99 in the worst second |
|---|---|---|
| Before | 148, 275, 20 | 4 s or more |
| The other three rules, where a frontend has about as many clients as answers | 0, 28, 32 | 0.5, 4.1, 4.1 s |
| All four | 0, 0, 0 | 0.5 to 0.6 s |

A longer stall can still swamp such a frontend.

**Cost.** A flood is refused half a second later. Three real replicas of 0.1 core, under 6,000 writes a second from 300 of etcd's clients, lost no lease in three runs before or after.
Without the last rule, and with every simulated replica at 0.1, 0.2 or 0.4 cores, under 30,000 or 90,000 writes a second, no lease was lost, as many went a TTL unanswered as before, and up to 22% more commands were answered.

**Test.** `scenario.TestLateRenewalsAtASlowReplicaSwampNoOther` and `TestABriefStallSwampsNoBusyReplica` fail without the fix.

## What this says of B945

Its failures were mostly refusals, in a burst beside slow replicas, and lasted about as long. So this is their likely cause, but no real run recorded whether a frontend was swamped.

Its random workloads were also rebuilt in the simulator from their seeds, 86 of them, with no limit on processors. No command failed, and the only miss was [B1150](b1150-leader-keeps-pausing.md).
Earlier searches lacked that limit too, so no simulated replica ever counted as saturated. The real ones have four cores each.

Two misses are left in the simulator, both with the faults of seed 61201. They are `scenario.TestTwoHalfSlowReplicasInABurstInNoisyZonesAreLeftBehind`, which is expected to fail. The healthy p99 is 16 ms.

| Faults, with 1.9 cores for each replica | p99 | Tried |
|---|---|---|
| Followers with 45 Mbit/s and half a core | 37 to 59 ms, where two frozen give 19 to 24 | Slowing their catch-up while its donor is saturated gave 33 to 57. |
| The leader pauses for 41 ms a second, beside a narrow follower | 46 to 55 ms | Counting repeated pauses from one and a half times the noise still drew no verdict. |
