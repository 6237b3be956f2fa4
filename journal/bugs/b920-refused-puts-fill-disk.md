# B920: refused puts filled the disks, and then no delete was answered

**Found by** an independent test of the state and its storage.

**How it showed.** Another program left 90 MiB on each disk. Puts were refused after 15 s, and the clients went on sending 10 MB of them a second.
Twelve seconds later no byte was free. No delete or renewal was answered, even after restarts.

**Cause.** Once no base fits, nothing guarded the room that was left.

- A refused put was logged with its value. Any other write, such as a delete of nothing, was logged without limit too.
- Until puts were refused, the log could take 64 MiB, however little room there was.
- A long chain called for a base even where none could fit, so no increment freed the log.
- Where increments were written, each kept its copy of the leases and sessions for good. Ticks alone then filled the disk.

**Fix** (`checkpointer/shortage.go`, `disklimit/ration.go`).

| While no base fits | |
|---|---|
| Until puts are refused | The log and the chain take at most half of the room. |
| The leader | Logs a refused command as an empty grant with the same identity. Every version refuses that alike, so it needs no gate, and a retry still gets its first result. |
| Each frontend | Rations writes by the room of the quorum's disks. Puts and other writes have a ration each, and a third is for senders that have not just been refused. Renewals have none. |
| Checkpoints | Are increments, unless one would leave no room for another file. One that is mostly leases and sessions is replaced by the next, by one rename. The files' format is unchanged. |
| A start | Frees the unused ends of the log's finished segments, about a sixteenth of each. So a folder that `cae2f07e` has filled can log a delete. |

**Tried, or thought through and dropped.**

- Refusing every put at the frontend. A named put may be a retry of one that ran, and "no space" would then be a wrong answer. Only unnamed ones beyond the ration are answered there.
- Rationing at the leader. Frontends send again what it leaves out, and those puts would fill their windows ahead of the delete.
- A ration for deletes and revocations. A review pointed out that locks and Kubernetes delete by transactions, and that deletes of nothing could take it.
- An increment as soon as a base had failed. The random floods showed a base that missed by a little, and an increment that then took half of its room. It now waits for 30 s of failures.

The floods also showed a follower that began a copy which could not fit, in the moment before the leader refused puts. It now waits a second longer.

**Cost.** While puts are refused, other writes can get "too many requests". With 90 MiB left on three replicas, each takes a burst of about 7,000 deletes, and then 60 a second. That is by the formula; a range counts as one.
A put without permission then gets "no space" and not a denial. A shortage stops the log sooner where less than 128 MiB is left.

**What remains.** If the other program leaves too little even for an increment, ticks, renewals and rationed writes still use up the rest in time. The disk is then quite full, as if that program had taken it all ([B1033](b1033-renewals-use-the-last-room.md)).

**An independent attempt to break it** showed that short deletes kept a longer one out of the first version's ration, 97 times of 97. With the ration for senders that wait, the same case takes it at the first try
(`disklimit.TestAFloodIsRationedAndKeepsOutNoPatientSender`). A return to `cae2f07e` amid a shortage, and an old follower beside shortened puts, held.

**Folders that `cae2f07e` had filled** took a delete within 17 s of a start with the fix, in three runs of four. The fourth asked only a replica that needed a copy; the other two were serving. Results that are kept can go on barring puts for five minutes.

**Tests.** `sim.TestNoFloodTakesTheRoomOfADeleteOnDisksThatHaveShrunk` varies the room, the leases, the sessions and the kind of flood (`-flood-seeds`). Without the fix 8 of its first 12 seeds fail, and so does `sim.TestTimeAloneNeverFillsDisksThatHaveShrunk`.
`wal.TestALogThatHasFilledItsDiskHasRoomAfterARestart` has the start. `datadir.TestNothingCountsAsSavedAfterAStepThatFailed` fails each step of the log and of every kind of checkpoint in turn, with short writes, and found nothing.
