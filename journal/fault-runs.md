# Long fault runs

All on virtual machines with AMD EPYC cores, whose speed varied. Every run that was started is here, apart from three 20 s trials of the set-up.

## Half an hour of random faults

    sudo steadyhand lab run soak --seed N

Five replicas and 1,000 clients share one machine of 8 cores and 32 GiB. 20,000 commands a second are offered, and all 18 kinds of fault are dealt out.

| Commit | Seed | Faults (on three or more) | Answered a second | Acknowledged writes | Leader changes | Seconds without an answer (longest spell) | Violations, crashes, stuck, leases lost |
|---|--:|--:|--:|--:|--:|--:|--:|
| `d7a8b01` | 1 | 412 (75) | 17,272 | 13,385,481 | 254 | 351 (14) | 0 |
| `d7a8b01` | 2 | 400 (74) | 17,359 | 13,649,121 | 260 | 355 (19) | 0 |
| `d7a8b01` | 3 | 408 (75) | 15,100 | 11,524,134 | 230 | 511 (**77**) | 0 |
| `697d968` | 1 | 413 (76) | 17,045 | 13,346,097 | 253 | 385 (23) | 0 |
| `697d968` | 2 | 401 (74) | 16,948 | 13,155,522 | 241 | 395 (16) | 0 |
| `697d968` | 3 | 395 (75) | 11,351 | 8,816,903 | 176 | 834 (**611**) | 0 |

No replica went over 2 GiB of memory. The lab called all six clean, but the two long outages were real defects. **The lab looks for a stuck
replica only at the end**, so a later fault that happens to release one hides it. Both were found by reading the output. The spells of up to 29 s were
not all examined; those that were had one fault following another before the cluster could return.

- **77 s: the server's fault.** A replica that had to exit after a failed sync never did, so nothing restarted it, and it needed a hand until a power cut
  supplied one. A client that connected at that instant had its socket closed after the poller had taken it, and the shutdown waited for that connection for ever.
  The first guess, the lab's seccomp helper, was wrong: 5,000 failing starts without clients never hung. With clients, 6 of 95 did, and 0 of 242 after
  the fix, `697d968`. The same seeds were then run again.
- **611 s: the lab's fault, by all the signs.** Power was cut 1 s after a `full` fault ended on r2. The removal of the filler had not been synced. r2 later reported a full
  disk with no such fault in force, until the moment its next `full` fault ended. Meanwhile three others restarted, which left no confirmed majority, so the cluster
  waited for r2, as designed. The lab now syncs the removal (a separate review found that this weakens no check). **Seed 3 has not been run since**, and the filler's return was inferred, not seen.
  It does show the price of the rule for restarts: in that state, one full disk stops the cluster.

## Power loss on five machines

Five replicas on five machines of 2 cores, with default flags, and the load on a sixth. A power loss killed the machine's programs without closing their connections and
dropped its unsynced writes. It did not tear blocks. Each replica was started again 4 to 7 s later with the same flags.

    steadyhand lab load healthy --seed N --endpoints $URLS --rate 10000 --clients 500 --duration 420s --record p.rec
    steadyhand lab check --exclusive p.rec

| Commit | Seed | Length | Losses of one / two / all five | Acknowledged writes | Of unknown outcome | Violations |
|---|--:|--:|---|--:|--:|--:|
| `d7a8b01` | 1 | 420 s | 5 / 5 / 6 | 1,823,103 | 22,779 | 0 |
| `ff24f15` | 2 | 300 s | 5 / 3 / 4 | 1,291,158 | 15,889 | 0 |

No acknowledged write was lost, and every key was read back at the end. No command failed while one or two were down. After all five, the cluster returned by itself
each time, with 5 to 6 s of silence, 4 of them before the restart. To leave more unsynced, the disks were capped at 1,000 operations a second for the
last three losses of the first run and all of the second. No server that skips its syncs was tried here, to show that these losses bite; [lab.md](lab.md) did that for the lab's own.

**Leadership was restless.** Each run reached term 47, far more than the losses explain. These small machines were busy and paused often (a healthy p99 of
30 to 50 ms), and leaders were replaced for replies of 20 to 70 ms against 2 ms on their peers. Whether that helped or hurt was not measured.
