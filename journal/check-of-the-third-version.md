# Attempts to break the fixes that came with cluster version 3

Four independent tests each read some of the fixes, and tried them on real processes for half an hour, beside `cae2f07e`. The machine was overloaded throughout.
They found 13 faults that the fixes had brought, and a new wait. Each fault was mended, and its bug's file says how. A fifth then read those mends for ten minutes, repeated five cases and checked 175,000 recorded requests. It found what is left of B1053.

| Fixes | What was tried | Found |
|---|---|---|
| B901 to B903, B922 to B926, B372, B1020 to B1022 | Staged old disks, shrinking, changed flags, failed risks, and 13 random runs, some mixed with `cae2f07e` | Seven cases that the rules missed, of which B1023 and B1024 were mended later. A restore to fewer members waits if its flags name more. |
| B920, B921, B906 | 6 to 60 MiB left, under four kinds of flood; a return to `cae2f07e` in a shortage | Small deletes kept out a large one. A small disk dropped the newest result. B1033 is open. |
| B915 | One user and two, direct and through a relay | One worker's flood cost its user's other leases. |
| B916 | Lists of up to 400,000 entries, and a relay's start | Nothing |
| B904, B905, B1002, B1005 | Each kind of bump; 13 forms of number; a deposed leader's folder, and read-only mounts | Nothing |
| B263 | Links and bound folders | It had lost sight of the first, and missed the second. |
| B140, B215, B1061 to B1063 | 57,000 grants under faults, and three recorded runs of 1.18 million requests in all | A JSON call took its lock again. A named Proclaim ran twice across an upgrade. A waiter got the wrong error for an expired JWT. |
| B1050, B1053 | 65,000 watches from now; renewals by two users, and after an idle session | No missed event. Two ways in which B1053's fix lost leases with no fault. |
| B1080 to B1082, B1084 to B1086 | The first cases again; tokens across restarts and pauses | A crash when a batch's calls had all timed out. A client that did not log in again. |
| B940 to B944, B1030 | Moving faults, sick intermediaries, narrow links, far endpoints, large reads in 256 MiB | Commits waited for a pausing intermediary. Clients with two far endpoints were stranded. B1006, which is older. |
| B900, B927, B950, B953, B1042, B1051, B1052 | Only the first case, or only in passing | Nothing |
| B951, B1000, B1001, B1003, B1004, B1083 | Only read | Nothing |
| B241, B917, B928 to B930, B952, B1031, B1043, B1045, B1046, B1060 | Not tried | |

## Leads

- A new relay before a mixed cluster twice showed an event at or below the revision at which its watch was created.
- A voter that doubts its disk still votes for a candidate of `cae2f07e`. `init` by another user may not clear the record.
- Replicas of `cae2f07e` report no room for their logs, so a mixed cluster in a shortage may ration deletes too hard.
- A leader that resigns for a short disk (B241) does not check that the election can be held, and so might resign repeatedly.
- A relay keeps a revocation list that a replica has stopped using.
- `top` at a cut-off replica withholds calls even with authentication off.
- An export of a salvage whose last command was left out has its history compacted when it is imported.
- On the overloaded machine, one follower's loop seemed to hang for 6 s, and the demo once showed a healed replica as silent. With 2,500 clients at a starved replica, one run lost 11 leases.
