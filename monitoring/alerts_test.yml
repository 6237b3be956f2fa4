# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: of three replicas, r3's disk takes 300 ms from the second minute to the fifth
    interval: 15s
    input_series:
      - {series: 'steadyhand_serving{job="steadyhand", instance="r1"}', values: 1x40}
      - {series: 'steadyhand_serving{job="steadyhand", instance="r3"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r1", member="r1"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r1", member="r2"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r1", member="r3"}', values: 1x40}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r1", member="r3", resource="disk"}', values: 0x7 1x11 0x20}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r2", member="r3", resource="disk"}', values: 0x7 1x11 0x20}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r3", member="r3", resource="disk"}', values: 0x7 1x11 0x20}
      # One replica's opinion is not enough.
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r1", member="r1", resource="network"}', values: 0x40}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r2", member="r1", resource="network"}', values: 0x40}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r3", member="r1", resource="network"}', values: 1x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r3", le="0.0016"}', values: 0+1000x7 7000x11 8000+1000x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r3", le="0.25"}', values: 0+1000x7 7000x11 8000+1000x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r3", le="0.4"}', values: 0+1000x7 7050+50x11 8600+1000x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r3", le="+Inf"}', values: 0+1000x7 7050+50x11 8600+1000x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r1", le="0.0016"}', values: 0+1000x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="steadyhand", instance="r1", le="+Inf"}', values: 0+1000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m45s, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 7m, exp_samples: []}
    alert_rule_test:
      - alertname: SteadyhandReplicaSlow
        eval_time: 2m15s
        exp_alerts:
          - exp_labels: {severity: warning, job: steadyhand, member: r3, resource: disk}
            exp_annotations:
              summary: "r3 is slow: disk"
              description: The others are working round it, so clients may notice nothing. steadyhand status has the evidence.
      - alertname: SteadyhandSlowSyncs
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: steadyhand, instance: r3}
            exp_annotations: {summary: Syncs on r3 take over 100 ms}
      - alertname: SteadyhandNoReplicaToSpare
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: steadyhand}
            exp_annotations:
              summary: As many replicas are slow or silent as the cluster can do without
              description: If one more is, clients will feel it.

  - name: every other rule fires on its own trouble, and none on a real etcd or a queue that retains
    interval: 15s
    input_series:
      - {series: 'steadyhand_serving{job="steadyhand", instance="a"}', values: 0x400}
      - {series: 'up{job="steadyhand", instance="b"}', values: 0x400}
      - {series: 'etcd_server_has_leader{job="steadyhand", instance="a"}', values: 0x400}
      - {series: 'etcd_server_has_leader{job="etcd", instance="e"}', values: 0x400}
      - {series: 'etcd_server_leader_changes_seen_total{job="steadyhand", instance="a"}', values: 0+1x400}
      - {series: 'steadyhand_disk_delay_seconds{job="steadyhand", instance="a"}', values: 0+15x400}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="a", member="b", resource="silent"}', values: 1x400}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="a", member="c", resource="cpu"}', values: 0x99 1x49 0x250}
      - {series: 'steadyhand_request_duration_seconds_bucket{job="steadyhand", instance="a", le="0.025"}', values: 0+980x400}
      - {series: 'steadyhand_request_duration_seconds_count{job="steadyhand", instance="a"}', values: 0+1000x400}
      - {series: 'steadyhand_history_seconds{job="steadyhand", instance="a"}', values: 20x400}
      - {series: 'steadyhand_history_wanted_seconds{job="steadyhand", instance="a"}', values: 300x400}
      - {series: 'etcd_debugging_mvcc_compact_revision{job="steadyhand", instance="a"}', values: 0+1000x400}
      - {series: 'steadyhand_requests_failed_total{job="steadyhand", instance="a"}', values: 0+20x400}
      - {series: 'steadyhand_alarm{job="steadyhand", instance="a", type="NOSPACE"}', values: 1x400}
      - {series: 'steadyhand_alarm{job="steadyhand", instance="a", type="CORRUPT"}', values: 0x400}
      - {series: 'steadyhand_queue_depth{job="steadyhand", instance="a", queue="door", unit="bytes", retains="false"}', values: 90x400}
      - {series: 'steadyhand_queue_limit{job="steadyhand", instance="a", queue="door", unit="bytes", retains="false"}', values: 100x400}
      - {series: 'steadyhand_queue_depth{job="steadyhand", instance="a", queue="tail", unit="bytes", retains="true"}', values: 100x400}
      - {series: 'steadyhand_queue_limit{job="steadyhand", instance="a", queue="tail", unit="bytes", retains="true"}', values: 100x400}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="SteadyhandReplicaOftenSlow"}', value: 1}
          - {labels: '{alertname="SteadyhandReplicaSilent"}', value: 1}
          - {labels: '{alertname="SteadyhandSlowSyncs"}', value: 1}
          - {labels: '{alertname="SteadyhandNoLeader"}', value: 1}
          - {labels: '{alertname="SteadyhandFrequentLeaderChanges"}', value: 1}
          - {labels: '{alertname="SteadyhandHighLatency"}', value: 1}
          - {labels: '{alertname="SteadyhandRequestsFailing"}', value: 1}
          - {labels: '{alertname="SteadyhandQueueNearlyFull"}', value: 1}
          - {labels: '{alertname="SteadyhandWritesRefused"}', value: 1}
          - {labels: '{alertname="SteadyhandHistoryShort"}', value: 1}
          - {labels: '{alertname="SteadyhandReplicaNotServing"}', value: 2}

  - name: a replica finds its memory damaged, and another a file
    interval: 15s
    input_series:
      - {series: 'steadyhand_memory_damage_restarts_total{job="steadyhand", instance="a"}', values: 0x3 1x4}
      - {series: 'steadyhand_damaged_files_total{job="steadyhand", instance="b"}', values: 0x3 1x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="SteadyhandMemoryDamaged"}', value: 1}
          - {labels: '{alertname="SteadyhandFileDamaged"}', value: 1}

  - name: a replica finds a broken invariant
    interval: 15s
    input_series:
      - {series: 'steadyhand_broken_invariants_total{job="steadyhand", instance="a"}', values: 0x3 1x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="SteadyhandInvariantBroken"}', value: 1}

  - name: one relay freezes, another is cut off and fails its calls, and a third is silent to one replica only
    interval: 15s
    input_series:
      - {series: 'steadyhand_relay_verdict{job="steadyhand", instance="r1", relay="a", verdict="silent"}', values: 0x3 1x16}
      - {series: 'steadyhand_relay_verdict{job="steadyhand", instance="r2", relay="a", verdict="silent"}', values: 0x3 1x16}
      - {series: 'steadyhand_relay_verdict{job="steadyhand", instance="r1", relay="c", verdict="silent"}', values: 1x20}
      - {series: 'steadyhand_relay_verdict{job="steadyhand", instance="r2", relay="c", verdict="silent"}', values: 0x20}
      - {series: 'steadyhand_relay_has_leader{job="steadyhand", instance="b"}', values: 1x3 0x16}
      - {series: 'steadyhand_relay_requests_failed_total{job="steadyhand", instance="b"}', values: 0x3 100+100x16}
      - {series: 'steadyhand_relay_request_duration_seconds_count{job="steadyhand", instance="b"}', values: 0+100x3 300x16}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45s, exp_samples: []}
      - expr: count by (alertname, relay, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SteadyhandRelayUnwell", relay="a"}', value: 1}
          - {labels: '{alertname="SteadyhandRelayCutOff", instance="b"}', value: 1}
          - {labels: '{alertname="SteadyhandRelayFailsCalls", instance="b"}', value: 1}

  - name: one replica's backups keep failing, and another's succeed at the next attempt
    interval: 15s
    input_series:
      - {series: 'steadyhand_backup_failing{job="steadyhand", instance="a"}', values: 0x3 1x16}
      - {series: 'steadyhand_backup_failing{job="steadyhand", instance="b"}', values: 0x3 1x4 0x11}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SteadyhandBackupsFailing", instance="a"}', value: 1}

  - name: one cluster's archiver has stopped, and another's cannot reach one replica
    interval: 15s
    input_series:
      - {series: 'steadyhand_archive_overdue{job="stopped", instance="a"}', values: 0x4 1x15}
      - {series: 'steadyhand_archive_newest_timestamp_seconds{job="stopped", instance="a"}', values: 1x20}
      - {series: 'steadyhand_archive_overdue{job="running", instance="b"}', values: 0x4 1x15}
      - {series: 'steadyhand_archive_newest_timestamp_seconds{job="running", instance="b"}', values: 1x20}
      - {series: 'steadyhand_archive_overdue{job="running", instance="c"}', values: 0x20}
      - {series: 'steadyhand_archive_newest_timestamp_seconds{job="running", instance="c"}', values: 0+15x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SteadyhandArchiveBehind", job="stopped"}', value: 1}

  - name: a prefix nears its quota of keys, one user's calls are refused, and another's are only delayed
    interval: 15s
    input_series:
      - {series: 'steadyhand_quota_fullest_ratio{job="steadyhand", instance="a", limit="keys"}', values: 0.5x3 0.9x20}
      - {series: 'steadyhand_quota_fullest_ratio{job="steadyhand", instance="a", limit="bytes"}', values: 0.7x24}
      - {series: 'steadyhand_throttled_requests_total{job="steadyhand", instance="a", outcome="delayed"}', values: 0+100x24}
      - {series: 'steadyhand_throttled_requests_total{job="steadyhand", instance="a", outcome="refused"}', values: 0x3 0+10x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45s, exp_samples: []}
      - expr: count by (alertname, limit) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SteadyhandQuotaNearlyUsed", limit="keys"}', value: 1}
          - {labels: '{alertname="SteadyhandUserOverRate"}', value: 1}

  - name: r1's disk is slow, and the standby r4 takes its vote in the second minute; r2 is slow from the fifth, with no standby left
    interval: 15s
    input_series:
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r3", member="r1", learner="true"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r3", member="r2", learner="false"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r3", member="r3", learner="false"}', values: 1x40}
      - {series: 'steadyhand_member_info{job="steadyhand", instance="r3", member="r4", learner="false"}', values: 1x40}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r3", member="r1", resource="disk"}', values: 1x40}
      - {series: 'steadyhand_member_slow{job="steadyhand", instance="r3", member="r2", resource="disk"}', values: 0x19 1x20}
      - {series: 'steadyhand_swap_timestamp_seconds{job="steadyhand", instance="r3", member="r1", standby="r4", reason="disk"}', values: _x4 60x300}
      - {series: 'steadyhand_swap_held_back{job="steadyhand", instance="r3"}', values: 0x21 1x18}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"SteadyhandNoReplicaToSpare|SteadyhandSwapHeldBack"}', eval_time: 4m, exp_samples: []}
      - {expr: 'ALERTS{alertname="SteadyhandVoterSwapped"}', eval_time: 65m, exp_samples: []}
      - expr: 'count(ALERTS{alertname=~"SteadyhandNoReplicaToSpare|SteadyhandSwapHeldBack", alertstate="firing"})'
        eval_time: 9m
        exp_samples: [{labels: '{}', value: 2}]
    alert_rule_test:
      - alertname: SteadyhandVoterSwapped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: steadyhand, member: r1, standby: r4, reason: disk}
            exp_annotations:
              summary: "r4 has taken the vote of r1: disk"
              description: The cluster has its slack back. Mend that machine, which is now a standby.
