# B1045: two slow replicas filled a healthy one's link by catching up

**Found by** a search in the simulator for the cause of B945, in which p99 did not always return on real replicas with round trips of 2 ms.

**How it showed.** With links of 1 Gbit/s and 100,000 commands a second, two frozen replicas were got over in 100 ms. Two with 0.3 to 1 core each, or 10 ms of delay, never were: p99 stayed at 26 ms or more, against 9.8.

**Cause.** A replica that is only somewhat slow falls behind, and fetches the whole log from a follower for as long as its fault lasts. The budget lets every catch-up outrun the writes, and between zones lets it delay clients by 30 ms more.
So the donor's link was full, and with two slow, every commit needs that donor.

**Fix.** While a queue for its own link delays a donor by over 3 ms, it cuts its pace for receivers that are still slow, and afterwards raises it slowly. Those runs now recover in 0.3 to 0.5 s with the quotas (three seeds each), and within 5 s with the delay (eight).
A receiver that is only behind keeps its full pace.

**Tried.** Going by the accusations of the moment cured only the quota of 0.3: a full link makes the donor look as late as the sick, so the accusations end. A smaller quota now counts by itself, and accusations are remembered for 2 s.
That had to begin before the first fetch, or the delay was still missed.

**Cost.** Where links are that full, a slow replica falls further behind, and is likelier to need a copy of the state. Only Linux shows a link's queue.

**Test.** `scenario.TestReplicasThatAreStillSlowCatchUpOnlyWithWhatIsSpare`, all of whose runs miss without the fix.

## What this says of B945

**It is not shown to be the same bug,** and the real runs were not repeated. Their own faults did not show it in the simulator, before this fix:

| With round trips of 2 ms | Runs | Recovery |
|---|--:|---|
| 1 Gbit/s, 60,000 commands a second; 5% of a core and 10% loss, on the leader and a follower, either way round | 6 | 100 ms |
| The same with 900 MB of state, and 0.05 to 0.7 cores on the leader | 5 | 100 ms |
| 1 Gbit/s, a burst to 100,000; 5 ms more for the leader's syncs, or 9% loss | 2 | at most 100 ms |
| 2 Gbit/s, random faults and bursts | 24 | at most 4.1 s |
| 2 Gbit/s, hosts that pause; a quota on the leader and then on its heir, in a burst | 3 | at most 0.7 s |

No command failed in any, so the 71,949 failures of [one real run](../final-runs.md) were not reproduced either.
In the run of 4.1 s, a leader with 138 Mbit/s was kept while its clients were gone, and replaced once the load grew.
