package survey

import (
	"math"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// staleAfter is the age beyond which a member's vitals no longer describe the present.
const staleAfter = 1500 * time.Millisecond

// Load describes the calls of about the last second.
type Load struct {
	Rate   float64 `json:"answered_per_s"`
	Failed float64 `json:"failed_per_s"`
	P50    float64 `json:"p50_ms"` // zero if nothing was answered
	P99    float64 `json:"p99_ms"`
}

// NewLoad describes the calls that were answered, and the number that failed, in a window.
func NewLoad(answered latency.Histogram, failed uint64, window time.Duration) Load {
	seconds := max(window, time.Millisecond).Seconds()
	return Load{
		Rate: math.Round(float64(answered.Count()) / seconds), Failed: math.Ceil(float64(failed) / seconds),
		P50: millis(answered.Quantile(0.5)), P99: millis(answered.Quantile(0.99)),
	}
}

// Figures are a member's own, for about the last second.
type Figures struct {
	Load
	Clients   int     `json:"clients"`
	SyncP99   float64 `json:"fsync_p99_ms"`
	LoopDelay float64 `json:"loop_delay_ms"`
	// RoundTrips has the p99 to each member that answered a probe, by name.
	RoundTrips  map[string]float64 `json:"round_trip_p99_ms"`
	Copying     bool               `json:"copying,omitempty"`
	CopiedBytes int64              `json:"copied_bytes,omitempty"`
}

func millis[D ~int64](d D) float64 { return math.Ceil(float64(d)/1e4) / 100 }

func roundSeconds(nanos int64) float64 { return float64(nanos/1e6) / 1000 }

func freshVitals(m *api.Member) *api.Vitals {
	if time.Duration(m.Observed.GetVitalsAge()) > staleAfter {
		return nil
	}
	return m.Observed.GetVitals()
}

func figuresOf(v *api.Vitals, members []*api.Member) *Figures {
	var answered latency.Histogram
	answered.Merge(v.Latencies)
	f := &Figures{
		Load: NewLoad(answered, v.Failed, time.Duration(v.Window)), Clients: int(v.Clients),
		SyncP99: millis(v.SyncP99), LoopDelay: millis(v.LoopDelay), RoundTrips: map[string]float64{},
		Copying: v.Copying, CopiedBytes: v.CopiedBytes,
	}
	for _, trip := range v.RoundTrips {
		for _, m := range members {
			if m.Id == trip.To && trip.P99 > 0 {
				f.RoundTrips[m.Name] = millis(trip.P99)
			}
		}
	}
	return f
}

// totalLoad takes all the members' calls together.
func totalLoad(members []*api.Member) (total Load) {
	var all latency.Histogram
	for _, m := range members {
		if v := freshVitals(m); v != nil {
			all.Merge(v.Latencies)
			its := figuresOf(v, nil)
			total.Rate, total.Failed = total.Rate+its.Rate, total.Failed+its.Failed
		}
	}
	total.P50, total.P99 = millis(all.Quantile(0.5)), millis(all.Quantile(0.99))
	return total
}
