// Package metrics shows a replica or a relay to Prometheus. Nothing is counted here: each scrape reads the
// snapshots that the replica publishes anyway, so one that is never scraped pays nothing, and
// one that is stuck still answers. docs/monitoring.md lists the metrics.
package metrics

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// maxScrapes bounds the scrapes in progress. Further ones get 503.
const maxScrapes = 4

// A Source is a replica. Its methods must not wait for its loop.
type Source interface {
	Status() (*service.Status, <-chan struct{})
	Figures() *service.Figures
}

// Handler serves the metrics of source, and those of the process.
func Handler(source Source) http.Handler {
	return handlerFor(func(out chan<- prometheus.Metric) { collect(source, out) })
}

func handlerFor(own collector) http.Handler {
	handler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(own, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, DisableCompression: true})
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler().ServeHTTP(w, r) })
}

type collector func(chan<- prometheus.Metric)

// Describe declares nothing beforehand, since members and queues come and go.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

func collect(source Source, out chan<- prometheus.Metric) {
	status, _ := source.Status()
	figures := source.Figures()
	s := scrape{out, status, figures}
	s.asEtcd()
	s.peerTraffic()
	s.grpcCalls(figures.GRPCCalls)
	s.versions()
	s.traffic()
	s.stages("steadyhand_", cmp.Or(figures.Stages, new(service.StageFigures)))
	s.activity()
	s.alarms()
	s.quotas()
	s.backups()
	s.members()
	s.swaps()
	s.queues()
	s.relays()
}

type scrape struct {
	out     chan<- prometheus.Metric
	status  *service.Status
	figures *service.Figures
}

// asEtcd gives the figures that mean what etcd's do, under its names.
func (s scrape) asEtcd() {
	st, f := s.status, s.figures
	s.gauge("etcd_server_id", "This replica's member ID, in the label.", 1, "server_id", hex(st.MemberID))
	s.gauge("etcd_server_has_leader", "1 if this replica knows a leader.", bit(st.Leader != 0))
	s.gauge("etcd_server_is_leader", "1 if this replica leads.", bit(st.Leader != 0 && st.Leader == st.MemberID))
	s.counter("etcd_server_leader_changes_seen_total", "New leaders that this replica has learnt of.", f.LeaderChanges)
	s.gauge("etcd_server_proposals_committed_total", "The commit index. One entry holds many commands.", float64(st.Commit))
	s.gauge("etcd_server_proposals_applied_total", "The applied index.", float64(st.Applied))
	s.gauge("etcd_server_proposals_pending", "Writes taken by this replica and not yet answered.", float64(f.Pending))
	s.counter("etcd_server_proposals_failed_total", "Writes taken by this replica that got no result.", f.FailedWrites)
	size, quota := st.Usage()
	if quota > 0 { // An empty replica has yet to learn it.
		s.gauge("etcd_server_quota_backend_bytes", "The lowest limit on the state: its quota, memory or disks.", float64(quota))
	}
	s.gauge("etcd_mvcc_db_total_size_in_bytes", "The size that counts against that. Growth is refused when they meet.", float64(size))
	s.gauge("etcd_mvcc_db_total_size_in_use_in_bytes", "The same, since nothing is ever fragmented.", float64(size))
	s.gauge("etcd_debugging_mvcc_current_revision", "The store's revision.", float64(st.Revision))
	s.gauge("etcd_debugging_mvcc_compact_revision", "The oldest revision that can be read.", float64(max(f.Compacted, 0)))
	s.gauge("etcd_debugging_mvcc_watch_stream_total", "Open watch streams.", float64(f.WatchStreams))
	s.gauge("etcd_debugging_mvcc_slow_watcher_total", "Watchers that are reading history to catch up.", float64(f.LaggingWatchers))
	s.histogram("etcd_disk_wal_fsync_duration_seconds", "Syncs of the log.", f.Syncs)
	for _, p := range f.Peers {
		s.histogram("etcd_network_peer_round_trip_time_seconds", "Probes of a peer, through both replicas' loops.", p.RoundTrips, "To", hex(p.ID))
	}
}

func (s scrape) versions() {
	s.gauge("steadyhand_build_info", "This replica's build, in the label.", 1, "build", version.String())
	s.gauge("steadyhand_build_newest_cluster_version", "The newest cluster version that it can run.", version.Newest)
	s.gauge("steadyhand_cluster_version", "The cluster version in force, or 0 until this replica knows it.", float64(s.status.ClusterVersion))
}

const damagedFrames = "Frames that failed their checksums. Each ended its connection, and was not used."

func (s scrape) traffic() {
	const (
		took    = "Time from the loop's taking a call to its result."
		failed  = "Calls refused at once, and reads and writes that were taken but got no result."
		clients = "Open client connections."
	)
	f := s.figures
	s.histogram("steadyhand_request_duration_seconds", took, f.Reads, "kind", "read")
	s.histogram("steadyhand_request_duration_seconds", took, f.Writes, "kind", "write")
	s.counter("steadyhand_requests_failed_total", failed, f.Refused, "kind", "refused")
	s.counter("steadyhand_requests_failed_total", failed, f.FailedReads, "kind", "read")
	s.counter("steadyhand_requests_failed_total", failed, f.FailedWrites, "kind", "write")
	s.gauge("steadyhand_clients", clients, float64(f.NativeClients), "protocol", "native")
	s.gauge("steadyhand_clients", clients, float64(f.EtcdClients), "protocol", "etcd")
	s.counter("steadyhand_damaged_frames_total", damagedFrames, checksum.DamagedFrames())
	s.gauge("steadyhand_serving", "1 unless this replica is starting, catching up, stopping or diverged.", bit(s.status.Serving))
	s.gauge("steadyhand_figures_age_seconds", "The age of the snapshot behind most of these metrics.", f.Age.Seconds())
	s.gauge("steadyhand_history_seconds", "How far back the history is known to reach.", f.HistorySpan.Seconds())
	s.gauge("steadyhand_history_wanted_seconds", "How far back it should reach, or 0 if that does not go by time.", f.HistoryPeriod.Seconds())
	s.gauge("steadyhand_leases", "Leases that have not expired.", float64(f.Leases))
	s.gauge("steadyhand_disk_limit_bytes_per_second", "The rate at which the log and all other work together may use the disk.", f.DiskRates.Limit)
	s.gauge("steadyhand_disk_proven_bytes_per_second", "The highest rate that the disk has been seen to keep up.", f.DiskRates.Proven)
	s.gauge("steadyhand_disk_delay_seconds", "The latest sync of the log, or the one in progress if that is longer.", f.DiskDelay.Seconds())
	s.gauge("steadyhand_link_capacity_bytes_per_second", "What the network link sent when it was last full, or 0.", float64(f.LinkCapacity))
	s.gauge("steadyhand_link_wait_seconds", "How long the log or the oldest answer now waits for the network link.", f.LinkWait.Seconds())
	s.gauge("steadyhand_loop_delay_seconds", "The most that the loop has lately been kept waiting.", f.LoopDelay.Seconds())
	s.counter("steadyhand_damaged_files_total", "Times that this replica has found a damaged file in its data folder while it ran.", f.DamagedFiles)
	s.counter("steadyhand_memory_damage_restarts_total", "Times that this replica has restarted itself because its memory was damaged.", f.MemoryDamages)
	s.counter("steadyhand_broken_invariants_total", "Failures of this replica's checks of itself that did not stop it.", f.BrokenInvariants)
	s.gauge("steadyhand_copied_bytes", "State copied from a peer so far, while catching up that way.", float64(f.CopiedBytes))
}

func (s scrape) alarms() {
	for _, kind := range []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT} {
		raised := slices.ContainsFunc(s.status.Alarms, func(a service.Alarm) bool { return a.Type == kind })
		s.gauge("steadyhand_alarm", "1 while an alarm is raised, and writes are refused.", bit(raised), "type", kind.String())
	}
}

func (s scrape) backups() {
	s.gauge("steadyhand_backup_failing", "1 while this replica's scheduled backups fail, hang or are overdue.", bit(s.figures.BackupsFailing))
	s.gauge("steadyhand_backup_last_success_timestamp_seconds", "When its newest scheduled backup began, or 0 if it knows of none.",
		float64(max(s.figures.BackedUpAt.Unix(), 0)))
	s.gauge("steadyhand_archive_overdue", "1 while the archive is over a minute behind, if the cluster has an archiver, or has had one that was not retired.", bit(s.figures.Archive.GetOverdue()))
	s.gauge("steadyhand_archive_newest_timestamp_seconds", "The archive's newest restorable moment, or 0 if it knows of none.",
		float64(s.figures.Archive.GetNewest().GetUnixMicros())/1e6)
}

var resources = []string{"disk", "cpu", "network", "behind", "silent"}

func (s scrape) members() {
	for _, m := range s.status.Members {
		name := s.status.Label(m.ID)
		s.gauge("steadyhand_member_info", "Each member's name and ID.", 1, "member", name, "id", hex(m.ID), "learner", strconv.FormatBool(m.Learner),
			"standby", strconv.FormatBool(m.Standby))
		s.gauge("steadyhand_member_zone", "Each member's zone, which may be empty, and whether that should lead.", 1, "member", name, "zone", m.Zone,
			"should_lead", strconv.FormatBool(m.Zone != "" && m.Zone == s.status.Swaps.GetSettings().GetLeaderZone()))
		if m.ID == s.status.MemberID {
			s.gauge("etcd_server_is_learner", "1 if this replica is a learner.", bit(m.Learner))
		}
		s.gauge("steadyhand_member_lag_entries", "How far a member is behind this replica, as last heard.",
			float64(s.status.Applied-min(m.Applied, s.status.Applied)), "member", name)
		for _, resource := range resources {
			s.gauge("steadyhand_member_slow", "1 while the cluster's verdict is that a member is slow, for want of that resource.",
				bit(m.Slow == resource), "member", name, "resource", resource)
		}
	}
}

func (s scrape) swaps() {
	const ended = "Swaps of a voter for a standby that have ended, since the cluster was founded or restored."
	swaps := s.status.Swaps
	s.counter("steadyhand_swaps_total", ended, swaps.GetFinished(), "outcome", "finished")
	s.counter("steadyhand_swaps_total", ended, swaps.GetAbandoned(), "outcome", "abandoned")
	s.gauge("steadyhand_swaps_paused", "1 while an operator has paused swaps.", bit(swaps.GetSettings().GetPaused()))
	s.gauge("steadyhand_swap_held_back", "1 while a voter is due to lose its vote to a standby, and keeps it.", bit(s.status.SwapObstacle != ""))
	latest := map[uint64]*api.Swap{}
	for _, swap := range swaps.GetRecent() {
		if swap.State == api.SwapState_SWAP_STATE_FINISHED {
			latest[swap.From] = swap
		}
	}
	for _, m := range s.status.Members {
		swap, standby := latest[m.ID], ""
		if swap != nil {
			standby = s.status.Label(swap.To)
		}
		s.gauge("steadyhand_swap_timestamp_seconds", "When a standby last took a member's vote, or 0 if none has lately.",
			float64(swap.GetBeganUnixMs())/1000, "member", s.status.Label(m.ID), "standby", standby, "reason", swap.GetReason())
	}
}

func (s scrape) queues() {
	for _, q := range s.figures.Queues {
		labels := []string{"queue", q.Name, "peer", "", "unit", "bytes", "retains", strconv.FormatBool(q.Retains)}
		if q.Peer != 0 {
			labels[3] = s.status.Label(q.Peer)
		}
		if q.Counted {
			labels[5] = "items"
		}
		s.gauge("steadyhand_queue_depth", "What a queue holds. One that retains is normally full.", float64(q.Depth), labels...)
		s.gauge("steadyhand_queue_limit", "What a queue may hold.", float64(q.Limit), labels...)
	}
}

// Labels are given as names and values in turn.
func describe(name, help string, labels []string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc(name, help, nil, pairs)
}

// send leaves out a metric that cannot be shown, as when a member's name is not UTF-8.
func (s scrape) send(m prometheus.Metric, err error) {
	if err == nil {
		s.out <- m
	}
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.send(prometheus.NewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value))
}

func (s scrape) counter(name, help string, value uint64, labels ...string) {
	s.send(prometheus.NewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value)))
}

// histogram gives every fourth bound, which still includes 1 ms, 25 ms and 1 s.
func (s scrape) histogram(name, help string, h latency.Histogram, labels ...string) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, n := range h.Counts[:latency.Buckets-1] {
		if within += n; i%4 == 0 {
			buckets[latency.Bound(i).Seconds()] = within
		}
	}
	s.send(prometheus.NewConstHistogram(describe(name, help, labels), h.Count(), h.Seconds, buckets))
}

func hex(id uint64) string { return strconv.FormatUint(id, 16) }

func bit(on bool) float64 {
	if on {
		return 1
	}
	return 0
}
