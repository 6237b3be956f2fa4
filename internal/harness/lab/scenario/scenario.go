// Package scenario describes an experiment: a cluster, a load and the faults to inject.
// It holds the built-in scenarios and turns a seed into a schedule of faults.
package scenario

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// Seconds is a time in a scenario file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is a short time in a scenario file.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// A Scenario is one experiment. docs/internals/testing.md describes each field.
type Scenario struct {
	Name      string  `json:"name"`
	Why       string  `json:"why"`
	Seconds   Seconds `json:"seconds"`
	Seed      uint64  `json:"seed"`
	Replicas  int     `json:"replicas"`
	Standbys  int     `json:"standbys"`
	SwapDelay Seconds `json:"swap_delay_s"`  // 0 leaves the cluster's default
	RoundTrip Millis  `json:"round_trip_ms"` // between replicas; clients get half
	DiskMiB   int64   `json:"disk_mib"`
	OwnDisks  bool    `json:"own_disks"`  // each replica has a file system of DiskMiB, though no fault needs one
	MemoryMiB int64   `json:"memory_mib"` // if not 0, the limit of each replica's control group
	CPULimit  float64 `json:"cpu_limit"`  // percent of one core, for every replica, all the time
	// ServeFlags are for this program's replicas. Another server's command has its own.
	ServeFlags []string `json:"serve_flags"`
	// Archive has an archiver follow the load. Its archive is restored after the run.
	Archive bool `json:"archive"`

	Clients    int                `json:"clients"`
	Bare       bool               `json:"bare"` // each client is one connection, without the client library
	Rate       float64            `json:"rate"`
	Keys       int                `json:"keys"`
	Jobs       int                `json:"jobs"` // how many of the keys that "job" creates exist at once
	ValueBytes int                `json:"value_bytes"`
	Zipf       float64            `json:"zipf"`
	Mix        map[string]float64 `json:"mix"`
	// StoreAllKeys also stores the locks' resources and the watched keys beforehand, for a store that will be full.
	StoreAllKeys bool    `json:"-"`
	Leases       int     `json:"leases"`
	LeaseTTL     int64   `json:"lease_ttl_s"`
	OwnLeases    bool    `json:"own_leases"` // each client holds one, and renews it on top of Rate
	Watchers     int     `json:"watchers"`
	Updates      float64 `json:"watched_updates_per_s"`
	Timeout      Millis  `json:"timeout_ms"`
	Retries      int     `json:"retries"`
	Bursts       []Burst `json:"bursts"`
	Hogs         []Hog   `json:"hogs"`
	Reconnects   []Span  `json:"reconnects"` // every client's connections are cut as each begins

	Window      Seconds   `json:"window_s"` // if not 0, figures are also given for each stretch this long
	Ramp        []float64 `json:"ramp"`     // for each window, the share of Rate that is offered
	MustNotFail bool      `json:"must_not_fail"`
	// ServeWithin, if not 0, is how soon after the end of a fault its replicas must serve again.
	ServeWithin Seconds `json:"serve_within_s"`

	// Workers, unless nil, run beside the load. The figures are then those of their jobs.
	Workers *Workers `json:"workers,omitempty"`

	Expect Expectations `json:"expect"`

	Faults  []Fault `json:"faults"`
	Random  bool    `json:"random"`  // Plan adds faults drawn from Seed
	Stretch bool    `json:"stretch"` // see SetSeconds
}

// SetSeconds changes the length of the run. With Stretch, the faults keep their places in proportion.
func (s *Scenario) SetSeconds(length Seconds) {
	if s.Stretch {
		for i, f := range s.Faults {
			s.Faults[i].Span = Span{f.At * length / s.Seconds, f.For * length / s.Seconds}
		}
	}
	s.Seconds = length
}

// A Span is a stretch of the run.
type Span struct {
	At  Seconds `json:"at_s"`
	For Seconds `json:"for_s"`
}

// Start is when the span begins.
func (s Span) Start() time.Duration { return s.At.Duration() }

// End is when the span is over.
func (s Span) End() time.Duration { return (s.At + s.For).Duration() }

// A Burst multiplies the rate.
type Burst struct {
	Span
	Factor float64 `json:"factor"`
	// Creep makes the rate rise steadily, reach Factor halfway, and fall in the same way.
	Creep bool `json:"creep,omitempty"`
}

// factorAt is for a time within the burst.
func (b Burst) factorAt(t time.Duration) float64 {
	if !b.Creep {
		return b.Factor
	}
	fromNearerEnd := min(t-b.Start(), b.End()-t)
	return 1 + (b.Factor-1)*2*fromNearerEnd.Seconds()/float64(b.For)
}

// A Hog is one more client, which keeps so many commands in flight. It is not timed.
type Hog struct {
	Span
	Command string `json:"command"` // "put", or "range" for a read of every key
	Calls   int    `json:"calls"`
}

// Commands are the names that Mix may use.
var Commands = []string{"put", "get", "cas", "delete", "list", "counter", "lock", "renew", "job"}

// MaxKeys bounds Keys.
const MaxKeys = 1 << 27

//go:embed builtin/*.json
var builtin embed.FS

// Names lists the built-in scenarios.
func Names() (names []string) {
	files, _ := builtin.ReadDir("builtin")
	for _, f := range files {
		names = append(names, strings.TrimSuffix(f.Name(), ".json"))
	}
	return names
}

// Find returns the built-in scenario of that name, or else the one in that file.
func Find(name string) (*Scenario, error) {
	text, err := builtin.ReadFile("builtin/" + name + ".json")
	if err != nil {
		text, err = os.ReadFile(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is neither a file nor a built-in scenario (%s)", name, strings.Join(Names(), ", "))
	} else if err != nil {
		return nil, err
	}
	s := &Scenario{Name: name, Seconds: 30, Seed: 1, Replicas: 5, DiskMiB: 16 << 10, Clients: 100, Rate: 2000, Keys: 20000,
		Jobs: 200, ValueBytes: 256, Zipf: 1.1, Leases: 40000, LeaseTTL: 12, Watchers: 20, Updates: 20, Timeout: 5000}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(s); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	if s.Mix == nil {
		s.Mix = map[string]float64{"get": 30, "put": 20, "cas": 15, "renew": 15, "counter": 8, "lock": 7, "delete": 3, "list": 2,
			"job": 10}
	}
	return s, nil
}

// Validate reports the first thing that makes the scenario impossible to run.
func (s *Scenario) Validate() error {
	var weights float64
	for name, weight := range s.Mix {
		if !slices.Contains(Commands, name) || weight < 0 {
			return fmt.Errorf("mix: %q: want a weight of 0 or more for one of %s", name, strings.Join(Commands, ", "))
		}
		weights += weight
	}
	switch {
	case weights == 0:
		return errors.New("mix: no command has any weight")
	case !(s.Seconds > 0 && s.Rate > 0 && s.Timeout > 0) || s.Clients < 1 || s.LeaseTTL < 1 || s.DiskMiB < 1:
		return errors.New("seconds, rate, timeout_ms, clients, lease_ttl_s and disk_mib must be positive")
	case s.Leases < 0 || s.Watchers < 0 || s.Updates < 0 || s.Retries < 0 || s.CPULimit < 0:
		return errors.New("leases, watchers, watched_updates_per_s, retries and cpu_limit must not be negative")
	case s.Jobs < 0 || s.ServeWithin < 0 || s.MemoryMiB < 0:
		return errors.New("memory_mib, jobs and serve_within_s must not be negative")
	case s.Replicas < 1 || s.Replicas > 9:
		return errors.New("replicas must be from 1 to 9")
	case s.Standbys < 0 || s.Standbys > 4 || s.SwapDelay < 0 || s.RoundTrip < 0:
		return errors.New("standbys must be from 0 to 4, and swap_delay_s and round_trip_ms must not be negative")
	case s.Keys < 1 || s.Keys > MaxKeys:
		return fmt.Errorf("keys must be from 1 to %d", MaxKeys)
	case s.ValueBytes < 8 || s.ValueBytes > 1<<20:
		return errors.New("value_bytes must be from 8 to 1048576")
	case s.Window < 0 || s.Window > 0 && s.Window < 1:
		return errors.New("window_s must be 0, or at least 1")
	case len(s.Ramp) > 0 && (s.Window < 4 || slices.Min(s.Ramp) <= 0):
		return errors.New("a ramp needs positive shares, and a window_s of at least 4")
	case s.Zipf != 0 && s.Zipf <= 1:
		return errors.New("zipf must be 0 (uniform) or above 1")
	case s.Mix["lock"] > 0 && s.Mix["renew"] == 0 && !s.OwnLeases, s.Mix["renew"] > 0 && s.Leases == 0:
		return errors.New("mix: lock needs renew or own_leases, and renew needs leases")
	case s.OwnLeases && s.Mix["renew"] > 0:
		return errors.New("mix: with own_leases, renewals are not part of it")
	case slices.ContainsFunc(s.Reconnects, func(r Span) bool { return r.At < 0 || r.For <= 0 }):
		return errors.New("a reconnect needs a positive for_s, and an at_s of 0 or more")
	}
	for _, b := range s.Bursts {
		if b.Factor <= 0 || b.At < 0 || b.For <= 0 {
			return errors.New("a burst needs a positive factor and for_s, and an at_s of 0 or more")
		}
	}
	for _, h := range s.Hogs {
		if h.Calls <= 0 || h.At < 0 || h.For <= 0 || h.Command != "put" && h.Command != "range" {
			return errors.New(`a hog needs positive calls and for_s, an at_s of 0 or more, and the command "put" or "range"`)
		}
	}
	for i, f := range s.Faults {
		if err := f.validate(s); err != nil {
			return fmt.Errorf("fault %d (%v): %w", i+1, f, err)
		}
	}
	return errors.Join(s.Workers.validate(s), s.validateExpectations())
}

// Share returns what falls to one of several generators, counted from 1.
func (s *Scenario) Share(part, parts int) *Scenario {
	divide := func(n int) int { return (n + parts - part) / parts }
	share := *s
	share.Clients, share.Watchers = divide(s.Clients), divide(s.Watchers)
	share.Rate *= float64(share.Clients) / float64(s.Clients)
	share.Jobs = divide(s.Jobs)
	share.Leases = min(s.Leases, max(1, divide(s.Leases)))
	if part > 1 {
		share.Updates, share.Hogs = 0, nil
	}
	return &share
}

// RateAt is the commands a second that are due at a time.
func (s *Scenario) RateAt(t time.Duration) float64 {
	rate := s.Rate
	if len(s.Ramp) > 0 {
		rate *= s.Ramp[min(int(t/s.Window.Duration()), len(s.Ramp)-1)]
	}
	for _, b := range s.Bursts {
		if t >= b.Start() && t < b.End() {
			rate *= b.factorAt(t)
		}
	}
	return rate
}

// Minority is the most replicas that may fail.
func (s *Scenario) Minority() int { return (s.Replicas - 1) / 2 }
