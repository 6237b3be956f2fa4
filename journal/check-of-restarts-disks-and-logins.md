# Tests of restarts, full disks and logins, and attempts to break their fixes

Three independent tests ran on real processes at `a7750077`. [An earlier check](check-of-the-third-version.md) had tried the fixes up to there.

| Part | Covered | Found |
|---|---|---|
| Restarts, old disks and `accept-risk` | 859 power cuts, 177 copies, 565 changes of members, 120 accepted risks | B1113 to B1120. The random faults lost nothing. |
| Full disks and memory limits | 22 cases on three filesystems, about 40 runs in control groups | B1130 to B1135 |
| Both Go clients, with users | 1,054,958 recorded requests, checked against every promise that a record can show | B1100 to B1103. No write was lost or repeated. |

Three more then tried to break the fixes, for 15 to 25 minutes each, on a busy machine. Two others were interrupted, and only read.

| Fixes | Found |
|---|---|
| B1023, B1024, B224, B1110 to B1119, some mixed with `cae2f07e` | B1117's fix has two gaps (B1121), and brought B1122. B1113's removed a good record, which is mended. |
| B199, B241, B1032, B1130, B1132 | B241's brought B1136, which is mended. B1137 and B1138 followed. |
| Steering, B1101, and old passwords after B1100; 1.18 million recorded requests | Steering's brought B1104, which is mended, and B1105. B1101 is only half fixed. No write was lost or repeated. |
| B129, B1131, B1133, B1134, B1202, B1203 | Only read |
| B1006, B1053, B1150, B1151, B1153, B1167, B1180, B1200, B1201, and those three mends | Not tried |

## Leads

- In three of the six records, one abandoned lease outlived the checker's allowance amid repeated outages. None was reproduced.
- One record had 2,439 false "permission denied" answers while authentication was switched on and off. The test's own certificates are the likely cause. etcd's client has no token after a login while users are off, and then passes for its certificate. Staged alone, that gave the same answer here and on etcd.
- A risk may be accepted in the 250 ms before a starting member says so. A failed unanimous election may erase named floors.
- A second goodbye may bounce a further range of calls. A stream that opens just as the first arrives may get no answer.
- This module's client ends a call at its fourth refused token, and throttles a login that renewals wait for.
- Frequent backups to the data disk stalled writes for 9 to 15 s, in one run.
