# The larger target: what is still missing

As of `b882d897`. Each entry has the runs and the next step.

| Goal | What is missing | Entry |
|---|---|---|
| 180,000 writes a second within 25 ms | p99 was 26 ms in one run, and another collapsed while the host took cores away. Eight cores do no more than four. Each call is still admitted and answered on the consensus loop. | [wake-ups](wake-ups.md), [client-storms](client-storms.md) |
| No worse at 60,000 writes a second | Replicas use up to 13% less processor time than at `e153f93`, but in the calmest pair p99 was 9.1 ms against 8.2. | [wake-ups](wake-ups.md) |
| An idle replica as cheap as etcd's | 0.054 cores against 0.022. Large values and JSON are under twice as cheap. | [idle-and-width](idle-and-width.md) |
| Writes on a disk of 125 MB/s | p99 is 34 ms, from the run's last three seconds. The cause is unknown. | [disk-share](disk-share.md) |
| Zones and peak | Runs in which the host took cores away failed. Three of five random workloads missed on a busy machine, and none has run on a quiet one. Linux 6.1 itself is untried. | [two-slow-in-zones](two-slow-in-zones.md), [random-in-zones](random-in-zones.md), [machines-in-zones](machines-in-zones.md), [B435](b435-nearly-wide-enough.md) |
| 250,000 workers reconnect | 24,601 calls are over 5 s late, with the generators full. 500,000 are clean at rest, and no more were tried. | [crowds](crowds.md) |
| 40,000 credentials through a restart of the relays | It is clean on 32 cores. Held to 12, it loses 20 leases and 0.3% of the calls. | [relay-health](relay-health.md) |
| 15 GB | It has run once, at `f7ea0b2f`, with 1 GiB of history. The restart took 34 s, and p99 was 31 ms during the backup. | [fifteen-gigabytes](fifteen-gigabytes.md) |
| Lists and mirrors | A scan takes 6.7 s. Mirrors on etcd's client lag by 8 s under a slow leader. A long history can pass a smaller budget at a start. | [past-pages](past-pages.md), [storage-and-history-check](storage-and-history-check.md) |
| Smaller types | `Replica` has 320 methods, `Store` 204 and `client.router` 105. At `e153f93` they had 345, 184 and 103. | |

B57, B89, B158, B211 and B553 are narrower, but not gone. `lab attack` has not passed since the connections were rewritten, and was tried only on an overloaded machine.
docs/performance.md still has the earlier design's figures.
