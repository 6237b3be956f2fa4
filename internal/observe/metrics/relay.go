package metrics

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/relay"
)

// RelayHandler is Handler for a relay. But for those of gRPC calls, its metrics have names of their own, so that no rule takes it for a replica.
func RelayHandler(r *relay.Relay, calls func() []callstats.Totals, stages func() *service.StageFigures) http.Handler {
	return handlerFor(func(out chan<- prometheus.Metric) {
		const clients = "Open client connections."
		status, _ := r.Status()
		s, f := scrape{out: out}, r.Figures()
		s.grpcCalls(calls())
		s.stages("steadyhand_relay_", stages())
		s.gauge("steadyhand_relay_build_info", "This relay's build, in the label.", 1, "build", version.String())
		s.gauge("steadyhand_relay_has_leader", "1 if this relay reaches a replica that has a leader.", bit(!status.CutOff))
		s.gauge("steadyhand_relay_replicas", "Serving replicas that it is connected to.", float64(f.Replicas))
		s.gauge("steadyhand_relay_clients", clients, float64(f.NativeClients), "protocol", "native")
		s.gauge("steadyhand_relay_clients", clients, float64(f.EtcdClients), "protocol", "etcd")
		s.gauge("steadyhand_relay_pause_seconds", "Its longest recent wait for a processor, if that was 40 ms or more.", f.Delay.Seconds())
		s.gauge("steadyhand_relay_starved", "1 while it is short of CPU.", bit(f.Starved))
		s.gauge("steadyhand_relay_shedding", "1 while it sends clients to other relays for that reason.", bit(f.Shedding))
		s.gauge("steadyhand_relay_figures_age_seconds", "The age of the snapshot behind these metrics.", time.Since(f.TakenAt).Seconds())
		s.histogram("steadyhand_relay_request_duration_seconds", "Time from the loop's taking a call, or a set of renewals, to its result.", f.Calls)
		s.counter("steadyhand_relay_requests_failed_total", "Calls that were refused, or got no result.", f.Failed)
		s.counter("steadyhand_relay_damaged_frames_total", damagedFrames, checksum.DamagedFrames())
		for _, q := range f.Queues {
			s.gauge("steadyhand_relay_queue_bytes", "What a queue holds.", float64(q.Depth), "queue", q.Name)
			s.gauge("steadyhand_relay_queue_limit_bytes", "What a queue may hold.", float64(q.Limit), "queue", q.Name)
		}
	})
}

// relays gives a replica's verdicts. Relays that share a name share a series.
func (s scrape) relays() {
	verdicts := map[string][]string{}
	for _, r := range s.figures.Relays {
		verdicts[r.Name] = append(verdicts[r.Name], r.Verdict)
	}
	for name, its := range verdicts {
		for _, verdict := range []string{api.RelaySilent, api.RelayStarved, api.RelayCutOff} {
			s.gauge("steadyhand_relay_verdict", "1 while this replica's verdict on a relay is that one.",
				bit(slices.Contains(its, verdict)), "relay", name, "verdict", verdict)
		}
	}
}
