# B2313: archiving stopped for good, and `status` succeeded

**Found by** an independent test of the archive, on real processes.

**How it showed.** In three ways. All machines were replaced under a running archiver. An archiver was restarted on a week's archive, whose listing took longer than the replicas keep their log, and recorded gap after gap. One follower refused backups, and was asked at every retry.

**Cause.** The archiver kept the endpoints that it began with, and a replica knew of an archive only from reports to its own process. Each start and each gap listed every object, after it had chosen where to begin. Backups asked only the best replica.

**Fix.** - The answer to a report lists the members, and the archiver follows them with the `api.Directory` of clients and relays. It leaves a cluster for another by their rule too.
- From cluster version 5 the roster records that the cluster is archived, until `steadyhand archive retire`. A replica that has then had no report for a minute fails `status`, unless a peer has had one.
- A start lists the markers, and only the segments after the newest backup: a few pages at any age. It then asks where the log ends. Retention still lists everything, on a goroutine for which nothing waits.
- A backup asks each replica in turn. `status` fails once backups have failed for a minute.
- The archiver exits once the store has refused its credentials for a minute, since only a new process can have others. It does not exit while no replica answers, which it cannot tell from an outage.

**Options,** reasoned about and not built. The archive could keep the members' addresses for the next start, but whoever can write to the bucket could then have root's password sent anywhere. A start could trust `newest` and list nothing, but that object may be stale ([B2319](b2319-the-archive-stopped-as-it-aged.md)). Replicas could pass the memory of an archive among themselves and keep it in a file, but that is a second way to replicate.

**Cost.** The stream of the log has a connection of its own. Retiring an archiver takes a command, where it took a restart of every replica. At cluster version 4 a replica still forgets the archive when it restarts.

**Tests.** `TestAnArchiverFollowsTheMembers`, `TestAClusterRemembersItsArchiveUntilItIsRetired`, `TestARestartedArchiverDoesNotListItsOldSegments`, `TestABackupComesFromAnyReplicaThatWillGiveOne` and `snapshot.TestAnArchiveThatIsExpectedIsOverdueWithoutAReport`.

## B2530, which came from this fix

An independent test of it started an archiver that reported once, and exited for want of `--encrypt-to`. `status` then failed, and went on failing after `archive retire`.
A replica forgot its reports only when the roster's flag fell, and that archiver had never raised it. The roster now counts retirements, and each one makes every replica forget. It costs nothing.
`snapshot.TestARetirementForgetsAReportThatWasNeverRecorded` shows it.
