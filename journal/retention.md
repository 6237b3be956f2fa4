# History by time

**Problem.** The history was the last 256 MiB, which under load is seconds. etcd's retention flags did nothing, and Kubernetes got "410 Gone" for versions that it had not compacted.

**Decision.** Each replica works out locally which revisions are wanted (`mvcc.Retention`), from samples taken at ticks. Reports carry the oldest revision that each replica's readers use.
The leader logs one number in a tick, the revision to trim to. The old limit in bytes stays as a ceiling, and borrows half of the memory that the keys leave unused. No stored format changed.

| Option, weighed on paper | Why not |
|---|---|
| Replicate the samples | A new format, only to make an age exact after a restart. Not knowing it errs towards keeping more. |
| Log a hold for each list | A read would become a write. |
| Hold a list's revision only at the replica that served it | The next page may land elsewhere, and a transaction that reads the past must get one answer everywhere. |
| Hold for every first page | Every lock is a range with a limit. Keeping five seconds always is simpler, and gives a report time to arrive. |
| Set 1 GiB aside in the budget | A budget of 5 GiB would lose over a third of its keys. |
| Only raise the limit to 1 GiB | The limit charges a value when it is created and again when it is deleted, so 600 MB of Kubernetes' churn counts as 1.2 GB. Old logs replay by that rule. The policy counts real memory instead. |
| Let any lagging watcher keep history | One slow reader would grow every replica's memory. Only a watcher that has never caught up does. |

A client counts as compacting for 25 hours, so that a daily job does, while one compaction by hand does not grow the history for good.
After a restart, a history whose edge a client set counts as such too. A restore's jump does not, unless a replica starts again before the next trim.

**What the higher limit touched.** A copy of the state was judged hopeless by the limit, which may now be tens of gigabytes, so it goes by the history that the peers report.
Deletion markers are capped at their old 64 MiB. Under heavy writes [the log is kept](lean-checkpoints.md) for as long as the history, so a long retention also lengthens a restart.
History on disk was not tried, since memory was not the limit in any run.

**Measured.** An unmodified API server's version outlasted 600 MB of creations and deletions, with no watch cache rebuilt. That took 98 s on a busy machine.
Under the load of [past-pages](past-pages.md) a replica's peak was 2.3 to 2.4 GiB after 63 s, where `861b0a1` had 1.7 after 20 s. Retention was not timed apart from that change.

## Starting with less memory

These are the rules behind [the manual](../docs/history.md#moving-to-less-memory).

A replica that starts with less memory than its history needs leaves out the oldest values. It serves once the leader has trimmed those, which it does itself at once if it leads.
A lone member does this as soon as it would pass its budget. One of several first takes what the machine can spare, and then the file below, since the leader may have a larger budget.
So before moving to smaller machines, lower `--memory-budget` on every replica, and let the cluster trim. If the log has transactions that read past revisions, the start keeps the values of those revisions too.
A replica that is still waiting when such a transaction comes answers no more, and says that its state differs. If one restart does not cure that, empty its folder. Others copy the state from it only if the leader has no more history, or there is no leader.

On Linux, whatever still does not fit goes to a nameless file in the data folder, and the replica warns. So do too many keys, and the state of a leader with a larger budget.
The file takes at most half of the disk's free room. Its cached pages count in the process's resident size, which can thus pass the budget, but the kernel takes them back as it needs. The replica is slow until all fits again. If the disk damages the file, that counts as [damaged memory](../docs/operations.md#damaged-memory).

Time stands still while no leader commits. A replica that has restarted or copied its state does not know the age of the history that it came by, and as leader keeps that for up to one more period.
