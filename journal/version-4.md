# Cluster version 4, and who has which field numbers

`dd9a6d4a` is released with cluster version 3, so every new replicated rule, peer message and stored format waits for version 4.
The version was declared before any of those were written, with state format 13. Until it is released, format 13 may still change.

Several changes add protobuf fields at once, and each would take the next free number. So each topic has a range, in every message and enumeration.
All of these take a tag of two bytes, as any number from 16 to 2,047 does.

| Numbers | Topic |
|---|---|
| 100 to 109 | whole answers, checked frames, and the choice of a cluster |
| 110 to 119 | locks and backups |
| 120 to 129 | new histories and old disks |
| 130 to 139 | donors and damaged records |
| 140 to 149 | access |
| 150 to 169 | the stages of a call |
| 170 to 179 | older programs |
| 200 to 219 | the owners of the disk and the link |
| 220 to 239 | the write path |
| 240 to 259 | standbys and zones |
| 260 to 279 | quotas and the audit log |
| 280 to 299 | the archive |
| 300 to 309 | what other software expects of etcd |
| 310 to 314 | promotions in elections |
