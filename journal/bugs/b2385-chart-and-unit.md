# B2385: the chart and the systemd unit assumed what their platforms do not promise

**Who found it.** An independent reading of the packaging against the documents of Kubernetes and systemd. Neither the bugs nor the fixes have run under a kubelet or systemd.

| What could happen | Now |
|---|---|
| The unit's `ProtectSystem=strict` made the manual's `--audit-log` unwritable, so the replica would not start. | The unit has a `LogsDirectory`. |
| An update of the archiver with a wrong secret ended the working one, since a pod without a probe is ready at once. | The new pod must last 90 s, and an archiver whose store refuses it exits before that. |
| The spread over zones counts standbys, so one zone can get a quorum of voters. | **Not fixed.** `status` warns, and the manual says to run `member swap`. |
| The Job that adds a standby fails if it runs twice, although the standby is there. | **Not fixed.** |
