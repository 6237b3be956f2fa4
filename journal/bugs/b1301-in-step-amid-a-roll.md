# B1301: amid a rolling upgrade, renewals stayed at a cut-off replica

**Found by** an independent test of the upgrade from `cae2f07e`.

**How it showed.** etcd's Go clients had a password and two endpoints: an upgraded replica that was cut off, and an old one. 2 to 7 of 60 leases expired, in four runs of four.

**Cause.** A cut-off replica steps aside only for a client whose login it has seen ([B201](b201-renewals-in-step.md)), and the old program passes none on.

**Fix.** While any member runs the old program, such a replica answers a stream of renewals with GOAWAY, and lets its client straight back in. gRPC then begins its turns at a random endpoint,
so each attempt has an even chance of showing the login. No lease expired in three runs. To keep such clients out on a guess would have brought back [B229](b229-sent-away-in-outage.md).

**Cost.** In that state each attempt costs a connection. By arithmetic, about one such lease of 10 s in a thousand still expires, and shorter ones more often.

**Test.** `etcdapi.TestRenewalsWithAPasswordGetPastACutOffMemberInTheMiddleOfARoll` fails without the fix.
