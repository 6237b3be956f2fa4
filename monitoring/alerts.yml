# Alert rules for Steadyhand. Give each cluster a job of its own, with "steadyhand" in its name.
# Rules on metrics that etcd has too are joined to steadyhand_serving, so that they leave a real etcd alone.
groups:
  - name: steadyhand
    rules:
      - alert: SteadyhandReplicaSlow
        # Every replica reports on every member. One that is cut off has old news, so go by most.
        expr: avg by (job, member, resource) (steadyhand_member_slow{resource!="silent"}) > 0.5
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is slow: {{ $labels.resource }}"
          description: The others are working round it, so clients may notice nothing. steadyhand status has the evidence.

      - alert: SteadyhandReplicaOftenSlow
        expr: quantile by (job, member) (0.5, sum without (resource) (avg_over_time(steadyhand_member_slow{resource!="silent"}[1h]))) > 0.1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has been slow for over a tenth of the last hour"
          description: A fault that comes and goes may never last long enough for SteadyhandReplicaSlow.

      - alert: SteadyhandReplicaSilent
        expr: avg by (job, member) (steadyhand_member_slow{resource="silent"}) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is stopped, frozen or cut off"

      - alert: SteadyhandNoReplicaToSpare
        expr: |
          count by (job) (avg by (job, member) (sum without (resource) (steadyhand_member_slow)) > 0.5
              unless avg by (job, member) (steadyhand_member_info{learner="true"}))
            >= floor(count by (job) (count by (job, member) (steadyhand_member_info{learner!="true"})) / 2)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: As many replicas are slow or silent as the cluster can do without
          description: If one more is, clients will feel it.

      - alert: SteadyhandVoterSwapped
        expr: time() - max by (job, member, standby, reason) (steadyhand_swap_timestamp_seconds{reason!="operator"}) < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.standby }} has taken the vote of {{ $labels.member }}: {{ $labels.reason }}"
          description: The cluster has its slack back. Mend that machine, which is now a standby.

      - alert: SteadyhandSwapHeldBack
        expr: avg by (job) (steadyhand_swap_held_back) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A slow voter keeps its vote, although the cluster has standbys
          description: steadyhand status says why.

      - alert: SteadyhandSlowSyncs
        # A verdict compares replicas with each other. This also fires when every disk is slow.
        expr: |
          (histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket[1m])) > 0.1
            or steadyhand_disk_delay_seconds > 1)
          and on (job, instance) steadyhand_serving
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over 100 ms"

      - alert: SteadyhandNoLeader
        expr: max by (job) (etcd_server_has_leader and on (job, instance) steadyhand_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: There is no leader, so writes and linearizable reads are failing
          description: steadyhand status says what the replicas are waiting for.

      - alert: SteadyhandFrequentLeaderChanges
        expr: max by (job) (increase(etcd_server_leader_changes_seen_total[15m]) and on (job, instance) steadyhand_serving) > 15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The leader is changing more than once a minute
          description: Each change is cheap, but so many mean that whoever leads becomes slow. The machines may be too small.

      - alert: SteadyhandHighLatency
        expr: |
          sum by (job) (rate(steadyhand_request_duration_seconds_bucket{le="0.025"}[1m]))
            / sum by (job) (rate(steadyhand_request_duration_seconds_count[1m])) < 0.99
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: p99 is over 25 ms

      - alert: SteadyhandRequestsFailing
        expr: |
          sum by (job) (rate(steadyhand_requests_failed_total[1m]))
            > 0.01 * sum by (job) (rate(steadyhand_request_duration_seconds_count[1m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of calls are refused or time out
          description: With no replica slow, this is overload.

      - alert: SteadyhandQueueNearlyFull
        expr: steadyhand_queue_depth{retains="false", unit="bytes"} / steadyhand_queue_limit > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.queue }} on {{ $labels.instance }} is over 80% full"
          description: docs/internals/queues.md says what happens when each queue fills. Growth is refused when keys_and_values, state_in_memory or state_on_disk does.

      - alert: SteadyhandQuotaNearlyUsed
        expr: max by (job, limit) (steadyhand_quota_fullest_ratio) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A prefix or a user has used over 80% of its quota of {{ $labels.limit }}"
          description: "`steadyhand quota list` says which. Its growth is refused at the limit, unless the quota only warns."

      - alert: SteadyhandUserOverRate
        expr: sum by (job) (rate(steadyhand_throttled_requests_total{outcome!="delayed"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A user keeps making more calls than its quota allows
          description: "`steadyhand top` shows the busiest users, and their failed calls."

      - alert: SteadyhandWritesRefused
        expr: max by (job, type) (steadyhand_alarm) == 1
        labels: {severity: critical}
        annotations:
          summary: "The alarm {{ $labels.type }} is raised, and writes are refused"
          description: The replicas' logs name the limit that was reached, unless an operator raised the alarm.

      - alert: SteadyhandHistoryShort
        expr: |
          max by (job) (steadyhand_history_seconds) < max by (job) (steadyhand_history_wanted_seconds) / 2
            and max by (job) (delta(etcd_debugging_mvcc_compact_revision[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The history reaches back less than half as far as it should
          description: Watchers that fall further behind must list again. docs/history.md says how to keep more.

      - alert: SteadyhandBackupsFailing
        # A failed backup is tried again within a minute, so this has failed twice or more.
        expr: steadyhand_backup_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled backups on {{ $labels.instance }} fail, hang or are overdue"
          description: steadyhand status says why.

      - alert: SteadyhandArchiveBehind
        # The archiver reports to every replica, so one that is cut off from it raises nothing.
        expr: max by (job) (steadyhand_archive_overdue) == 1 and time() - max by (job) (steadyhand_archive_newest_timestamp_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The archive's newest restorable moment is over a minute old
          description: A disaster would lose all that came since. The log of steadyhand archive says why, if it is running.

      - alert: SteadyhandReplicaNotServing
        expr: steadyhand_serving == 0 or up{job=~".*steadyhand.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or has not caught up"

      - alert: SteadyhandMemoryDamaged
        expr: steadyhand_memory_damage_restarts_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted itself because its memory was damaged"
          description: It has mended itself. Test the machine's memory, or move the replica. An ordinary restart ends this alert.

      - alert: SteadyhandInvariantBroken
        expr: steadyhand_broken_invariants_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a bug in itself, and goes on"
          description: Save a backup, keep the earlier ones, and report what steadyhand status says.

      - alert: SteadyhandFileDamaged
        expr: steadyhand_damaged_files_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file in its data folder"
          description: It replaces the file by itself. Wait until steadyhand status no longer names it, and then test or replace the disk. A restart ends this alert.

      - alert: SteadyhandRelayUnwell
        # A frozen relay cannot be scraped, so go by most of the replicas.
        expr: avg by (job, relay, verdict) (steadyhand_relay_verdict) > 0.5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The relay {{ $labels.relay }} is unwell: {{ $labels.verdict }}"
          description: Stop a silent relay, so that its clients go elsewhere before their leases expire.

      - alert: SteadyhandRelayFailsCalls
        expr: rate(steadyhand_relay_requests_failed_total[1m]) > 0.01 * rate(steadyhand_relay_request_duration_seconds_count[1m])
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} fails over 1% of its calls"

      - alert: SteadyhandRelayCutOff
        # One that reaches no replica at all is known only by its own word.
        expr: steadyhand_relay_has_leader == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} reaches no replica that has a leader"
