package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/harness/sim/score"
)

// warmUp is the start of a run, which no figure for a healthy cluster includes.
const warmUp = time.Second

// A Result is what became of a scenario. Machines are numbered from zero.
type Result struct {
	Scenario
	// Began is the time in the trace at which the load began.
	Began      time.Duration
	Sheet      *score.Sheet
	Seconds    []Second
	Changes    []Change
	Victims    []int // of each fault
	LeasesLost int
	// LeasesNeglected went a whole TTL with no renewal answered.
	LeasesNeglected int
}

// A Second is what the machines did in one.
type Second struct {
	Leader    int
	Cores     [replicas]float64
	SentBytes [replicas]float64
	Copies    [replicas]int // of calls, from clients
	InZone    int           // those copies that stayed in their clients' zones
	Dropped   int           // segments, by full cards
	Behind    []bool        // at its end, each machine that lacked over a second of entries
	HogBytes  int           // as in load.Load
	Troubled  bool          // some replica's status named a trouble at its end
	DiskUsed  int64         // by the fullest folder then
	Pending   int           // writes that the replicas held at its end
	Verdicts  int           // members that some replica held to be slow then
	Detours   int           // ends of links that were being bypassed then
	Swaps     *api.Swaps    // the roster's record then, or nil
	Obstacle  string        // why the leader then let a slow voter keep its vote
}

// A Cause says why a leader changed, as far as the scenario knows.
type Cause uint8

const (
	// Unprovoked means that the old leader had no injected fault.
	Unprovoked Cause = iota
	// Provoked means that it had one, then or within the last second.
	Provoked
	// Requested means that an operator asked.
	Requested
)

func (c Cause) String() string { return [...]string{"unprovoked", "provoked", "requested"}[c] }

// A Change is a new leader, or a new term for the same one.
type Change struct {
	At       time.Duration // negative while keys and leases were being prepared
	From, To int
	Cause    Cause
}

// Count is the number of changes of leader with a cause.
func (r *Result) Count(cause Cause) (n int) {
	for _, c := range r.Changes {
		if c.Cause == cause {
			n++
		}
	}
	return n
}

// Moves returns the changes that put another machine in the lead.
func (r *Result) Moves() []Change {
	return slices.DeleteFunc(slices.Clone(r.Changes), func(c Change) bool { return c.From == c.To })
}

// calmUntil is the time of the first fault, burst or handover.
func (r *Result) calmUntil() time.Duration {
	until := r.Lasts
	for _, f := range r.Faults {
		until = min(until, f.At)
	}
	for _, b := range r.Load.Bursts {
		until = min(until, b.At)
	}
	if r.HandOverEvery > 0 {
		until = min(until, r.HandOverFrom)
	}
	return until
}

// Healthy is a quantile of latency before the first fault, burst or handover.
func (r *Result) Healthy(q float64) time.Duration { return r.Sheet.Quantile(q, warmUp, r.calmUntil()) }

// Stalled is the total length of the windows whose p99 was over 25 ms.
func (r *Result) Stalled() time.Duration { return r.Sheet.Stalled(warmUp, r.Lasts) }

// Failed counts the commands that got no result.
func (r *Result) Failed() int { return r.Sheet.Failures(0, r.Lasts) * r.Scale }

// Goodput is the commands a second that were answered during a span.
func (r *Result) Goodput(from, to time.Duration) float64 {
	return r.Sheet.Goodput(from, to) * float64(r.Scale)
}

// Recovery is how long after a fault's start p99 was back within twice the healthy one, or
// score.Endless. A fault is judged until it ends, or until a later one begins.
func (r *Result) Recovery(f Fault) time.Duration {
	end := f.At + f.For
	for _, other := range r.Faults {
		if other.At > f.At {
			end = min(end, other.At)
		}
	}
	return r.Sheet.Recovery(2*r.Healthy(0.99), f.At, end)
}

// CatchUp is how long after a fault's end its victim was level with the others again, in whole seconds, or score.Endless.
func (r *Result) CatchUp(fault int) time.Duration {
	end := r.Faults[fault].At + r.Faults[fault].For
	for i := int(end / time.Second); i < len(r.Seconds); i++ {
		if !r.Seconds[i].Behind[r.Victims[fault]] {
			return time.Duration(i+1)*time.Second - end
		}
	}
	return score.Endless
}

// Imbalance is the busiest machine's calls from clients, as a multiple of the mean of the others
// that got any to speak of. It is one when clients are evenly spread.
func (s Second) Imbalance() float64 {
	busiest := slices.Max(s.Copies[:])
	sum, used := 0, 0
	for _, n := range s.Copies {
		if n > busiest/20 {
			sum += n
			used++
		}
	}
	return float64(busiest*used) / float64(max(sum, 1))
}

func text(d time.Duration) string {
	if d >= score.Endless {
		return "never"
	}
	return latency.Text(d)
}

// Heading names the columns of Summary.
const Heading = "scenario\tseed\thealthy p50\tp99\twhole p99\tstalled\tfailed\tleases lost\t" +
	"provoked\tunprovoked\tlast imbalance\trecoveries"

// Summary is one row of a table, with tabs between its columns.
func (r *Result) Summary() string {
	var recoveries []string
	for _, f := range r.Faults {
		recoveries = append(recoveries, text(r.Recovery(f)))
	}
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%v\t%d\t%d\t%d\t%d\t%.2f\t%s",
		r.Name, r.Seed, text(r.Healthy(0.5)), text(r.Healthy(0.99)), text(r.Sheet.P99(warmUp, r.Lasts)),
		r.Stalled(), r.Failed(), r.LeasesLost, r.Count(Provoked), r.Count(Unprovoked),
		r.Seconds[len(r.Seconds)-1].Imbalance(), strings.Join(recoveries, ", "))
}

// Timeline describes the run second by second, with its faults and changes of leader.
func (r *Result) Timeline() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s, seed %d; second 0 is %.6f in the trace\n", r.Name, r.Seed, r.Began.Seconds())
	fmt.Fprintf(&out, "%3s %7s %7s %8s %8s %7s %6s %6s %-26s %-21s %-21s %s\n", "s", "offered", "goodput",
		"p50", "p99", "stalled", "failed", "leader", "cores", "thousand calls", "MB sent", "drops, detours")
	for i, s := range r.Seconds {
		from := time.Duration(i) * time.Second
		to := from + time.Second
		var calls, megabytes [replicas]int
		for m := range replicas {
			calls[m], megabytes[m] = s.Copies[m]/1000, int(s.SentBytes[m]/1e6)
		}
		fmt.Fprintf(&out, "%3d %7.0f %7.0f %8s %8s %7d %6d %5s%d %.2f %3d %3d %d, %d\n",
			i, r.Load.RateAt((from+to)/2), r.Goodput(from, to), text(r.Sheet.Quantile(0.5, from, to)),
			text(r.Sheet.P99(from, to)), r.Sheet.Stalled(from, to).Milliseconds(), r.Sheet.Failures(from, to)*r.Scale,
			"r", s.Leader+1, s.Cores, calls, megabytes, s.Dropped, s.Detours)
		if r.Load.Hog.Open > 0 {
			fmt.Fprintf(&out, "      the hog wrote %d MB; the fullest folder has %d MB; troubled: %v; behind: %v\n", s.HogBytes/1e6, s.DiskUsed/1e6, s.Troubled, s.Behind)
		}
		for j, f := range r.Faults {
			if f.At >= from && f.At < to {
				fmt.Fprintf(&out, "      %.3f: r%d, %v, for %v\n", f.At.Seconds(), r.Victims[j]+1, f, f.For)
			}
		}
		for _, c := range r.Changes {
			if (c.At >= from || i == 0) && c.At < to {
				fmt.Fprintf(&out, "      %.3f: r%d takes over from r%d, %v\n",
					c.At.Seconds(), c.To+1, c.From+1, c.Cause)
			}
		}
	}
	return out.String()
}
