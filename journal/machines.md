# The first runs on separate machines

[docs/scale.md](../docs/scale.md) has the last runs. These came before them, one run each, at 60,000 commands a second on 2 GB unless it says otherwise. No checked run had a wrong answer from Steadyhand.

| Build | Run | What happened |
|---|---|---|
| before `34f139f` | mixed, healthy, untouched memory | p99 78 ms |
| the same | `machines` | 637,293 failed. Void: nftables was missing, so the lab killed the replica that should have lost packets, and a later pair made a majority. It now checks first. |
| `34f139f`, CUBIC | mixed, healthy | p99 about 25 ms in most seconds; not checked, since the records were lost |
| the same | all writes, healthy | p99 752 ms: two chains of three changes of leader, with no fault |
| the same | `machines` | 756,702 failed, and about 25 changes of leader. Only two faults recovered in 5 s. |
| the same | `machines`, all writes | failed for most of its length; no fault recovered in 5 s |
| | etcd at 5,000 a second | no fault recovered; 1,735 leases lost |
| just before `8204898` | three zones | two changes of leader without a fault; cut short before its check. Afterwards its leader was moved 30 ms away, and was replaced within a second. |
| the same | one replica 30 ms away | 26,057 failed: each new leader's own queue overflowed, and it was replaced for losing packets |
| `8204898` | `fleet` on 50 machines | 580,892 failed, and 1,680 leases lost. Storing the keys had left two followers behind, so the slow leader made three. One client machine was also out of CPU. |
| `85d5593` | `fleet` on 50 machines | 30,934 failed, and 1,009 leases lost. The replicas were well, and six client machines were not. |

**Two defects** showed only here. A catch-up over a link that was full kept abandoning its fetches, and ran for over 35 s (`066bd7d`). And a new leader was blamed for the backlog that it
was sending, so changes came in chains (`4cbb9d3`). With both fixed, and other work besides, the same `machines` scenario failed no command at `f8ae6d7`.

**Two things in the test changed** for `fleet`. Several generators stored the keys at 50 MB/s, so that a run began with five healthy replicas; [that has been undone](test-changes.md). And the clients were spread over 80 machines.
Both make it easier, so the runs on 50 stand as misses. A client process that is short of CPU can still fall so far behind that it loses its leases.

**Wrong guess.** Followers were judged 60 to 90 ms behind every few seconds, and we blamed BBR on our sockets, which cuts its window every ten seconds. With CUBIC it went on. The
machines' tunnels are themselves TCP with BBR, which is the likelier cause, and was not tested.

**Not built: taking the fan-out off the leader.** All writes at 60,000 held while healthy, at 240 to 260 MB/s out, but that is where these machines' networks give out, and leadership was restless.
A door could send its batch to every replica, and the leader only a reference to those that have acknowledged it. That needs a short wait at the leader, and more packets. It was only reasoned about.

**Open at `dd11201`.** Healthy leaders were replaced for replies of 1.5 to 2 ms against 1 ms. The rule added in `107b395` is the suspect: no earlier run did that.
