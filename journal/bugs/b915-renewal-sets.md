# B915: one user's renewals stopped the cluster

**Found by** an independent test of access.

**How it showed.** A user with 21 roles kept 1,500 renewals unanswered, each naming one lease of 32 long keys 1,024 times. 289 of another user's 331 puts timed out, and all ten of its KeepAlives ended.
With one role and 12 keys no put failed, but the median took 370 ms.

**Cause.** There were two. A check of permissions worked first and charged afterwards, so its meter bounded nothing. And each lease of a set had a fresh meter, which nothing added up.

**Fix.** A check now stops where its meter runs out, in a lease and in a range that many roles cover. The length of a user's longest permission, which priced every long key by a walk of all roles, is remembered.

The store reports each lease's cost, root's too, and the frontend bills the excess to the sender's party. While that is in debt, its renewals of many leases take turns in a `pace.Queue` of their own.
All sets pass there, whether a client, a relay or a gRPC stream made them. No result changes, so it needs no cluster version.

| Not built | Why |
|---|---|
| One meter for a set, with `RenewAlone` beyond it | An honest fleet with several roles would fall back to three commits for each lease, just when it is busiest. |
| The queue of the other costly commands | Costly transactions could then cost leases. |
| Remembering each lease's verdict | Two users that alternate defeat it. |

**Cost.** One user's sets get about 330 million units a second at a replica. By arithmetic that is 740,000 leases with one role and one key, and 110,000 with 21 roles. The first window of a flood still runs unpaced.

**Test.** `frontend.TestCostlyRenewalsGetAQuarterOfTheTimeAndDelayOnlyTheirSender` and `store.TestACheckOfPermissionsDoesNoWorkThatItIsNotChargedFor` fail without the fix.
On real processes, in one run each on a busy machine, no put failed and no lease was lost:

| Flood | Median put | Slowest |
|---|--:|--:|
| 21 roles, 32 keys | 3 ms | 107 ms |
| One role, 12 keys | 3 ms | 271 ms |
| The same through a relay | 2 ms | 12 ms |
| Root's (32 ms before) | 4 ms | 18 ms |

**An independent attempt to break it** found that the fix lost leases. One worker flooded a relay that the replicas had not been told to trust, and 488 and 500 of the same user's 500 other leases expired.
The relay's link was one client, so their sets waited behind the flood. Each connection now has 32 lines that take turns: by the origin that it names, and by whether a set is full. All 500 then lasted, in one run.
A flood of sets that are not full can still share a line with one worker in 16. A line for every origin was rejected, since each turn looks at all lines.
`TestOneWorkersFloodDoesNotHoldUpTheOthersBehindItsRelay` fails without this.
