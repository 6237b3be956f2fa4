// Package load drives open-loop, skewed traffic through etcd's client API, and records every
// request and answer as a history. It works against any endpoints.
package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

const (
	maxFailureKinds = 20
	tooLate         = 10 * time.Second // to send a command, which then counts as failed too
)

// Config says what to send, and where.
type Config struct {
	Scenario    *scenario.Scenario // this generator's share of it
	Endpoints   []string
	Login       clientv3.Config // only its TLS, Username and Password count
	Stock       bool            // use etcd's own client, which has no identities
	Prefix      string          // of every key; nothing may be stored under it yet
	Part, Parts int             // this generator's number, from 1, among those that share Prefix
	Record      func(checker.Op)
}

// A Generator is the clients of one run. Call Prepare, Run, Finish and Close, in that order.
type Generator struct {
	Config
	Meter meter.Meter

	clients []*clientv3.Client
	noise   []byte
	epoch   time.Time
	weights []float64 // cumulative, in the order of scenario.Commands

	known      []atomic.Int64 // each data key's last seen mod revision, which a cas expects
	locks      [locks]struct{ token, former atomic.Int64 }
	leases     []atomic.Int64
	watchers   []*watcher
	endWatches context.CancelFunc
	watching   sync.WaitGroup

	lastID, nextLease   atomic.Uint64
	jobSteps            atomic.Uint64
	retries, leasesLost atomic.Int64
	hogged              atomic.Int64

	mu       sync.Mutex
	failures map[string]int
}

// Stats are the counts that a history does not hold.
type Stats struct {
	Retries    int64          `json:"retries"`     // by the application, on top of the client library's own
	LeasesLost int64          `json:"leases_lost"` // although their holders kept trying to renew them
	Hogged     int64          `json:"hogs_answered,omitempty"`
	Failures   map[string]int `json:"failures,omitempty"`
}

// New creates the clients. They share no connection: each stands for a machine.
func New(c Config) (*Generator, error) {
	s := c.Scenario
	if s.Bare && (c.Stock || c.Login.TLS != nil || c.Login.Username != "") {
		return nil, errors.New("bare clients speak only the native protocol, without TLS or a login")
	}
	g := &Generator{Config: c, noise: newNoise(), epoch: time.Now(), known: make([]atomic.Int64, s.Keys),
		failures: map[string]int{}, endWatches: func() {}}
	var sum float64
	for _, name := range scenario.Commands {
		sum += s.Mix[name]
		g.weights = append(g.weights, sum)
	}
	// Renewals go round the leases, so there are only as many as can be renewed four times a TTL.
	if renewals := s.Rate * s.Mix["renew"] / sum; renewals > 0 {
		g.leases = make([]atomic.Int64, max(1, min(s.Leases, int(renewals*float64(s.LeaseTTL)/4))))
	}
	if s.OwnLeases {
		g.leases = make([]atomic.Int64, s.Clients)
	}
	dial := client.New
	if c.Stock {
		dial = clientv3.New
	}
	for range s.Clients {
		cli, err := dial(clientv3.Config{Endpoints: c.Endpoints, TLS: c.Login.TLS, Username: c.Login.Username, Password: c.Login.Password, Logger: zap.NewNop()})
		if err != nil {
			g.Close()
			return nil, err
		}
		g.clients = append(g.clients, cli)
	}
	return g, nil
}

// Close ends the watches and closes the clients. Nothing is recorded after it.
func (g *Generator) Close() {
	g.endWatches()
	g.watching.Wait()
	var closing sync.WaitGroup
	for _, cli := range g.clients {
		closing.Go(func() { cli.Close() })
	}
	closing.Wait()
}

// Stats returns the counts so far.
func (g *Generator) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Stats{g.retries.Load(), g.leasesLost.Load(), g.hogged.Load(), maps.Clone(g.failures)}
}

// now is Unix time as it was at the start, advanced by the monotonic clock: comparable between
// machines, and safe from a clock that is set during the run.
func (g *Generator) now() time.Duration {
	return time.Duration(g.epoch.UnixNano()) + time.Since(g.epoch)
}

func (g *Generator) noteFailure(err error) {
	text := fmt.Sprintf("%.100s", err)
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		text = fmt.Sprintf("outcome unknown: %.100s", unknown.Cause) // without its identity
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failures[text] == 0 && len(g.failures) >= maxFailureKinds {
		text = "other"
	}
	g.failures[text]++
}

// Run sends the load, with start as its time zero, and returns when every command has ended.
func (g *Generator) Run(ctx context.Context, start time.Time) {
	var clients sync.WaitGroup
	// Lanes are closed only at the very end. After an outage they have 300,000 goroutines, whose
	// exit would hold up the last commands of the other clients.
	lanes := make([][2]*lane, len(g.clients))
	defer func() {
		for _, pair := range lanes {
			pair[0].close()
			pair[1].close()
		}
	}()
	for i := range g.clients {
		send := func(j job) { g.send(i, j, start) }
		// Renewals have a lane of their own, so that a holder keeps trying while its other commands are stuck.
		commands, renewals := newLane(send), newLane(send)
		lanes[i] = [2]*lane{commands, renewals}
		clients.Go(func() {
			if g.Scenario.Bare {
				g.driveBare(ctx, i, start)
				return
			}
			g.drive(ctx, i, start, commands, renewals)
			commands.running.Wait()
			renewals.running.Wait()
		})
		if g.Scenario.OwnLeases {
			clients.Go(func() { g.hold(ctx, i, start) })
		}
	}
	for _, hog := range g.Scenario.Hogs {
		clients.Go(func() { g.hog(ctx, hog, start) })
	}
	for _, r := range g.Scenario.Reconnects {
		clients.Go(func() {
			if sleep(ctx, time.Until(start.Add(r.Start()))) {
				cutConnections()
			}
		})
	}
	background, cancel := context.WithDeadline(ctx, start.Add(g.Scenario.Seconds.Duration()))
	defer cancel()
	if len(g.leases) > 0 {
		clients.Go(func() { g.abandonLeases(background) })
	}
	if len(g.watchers) > 0 && g.Scenario.Updates > 0 {
		clients.Go(func() { g.updateWatched(background) })
	}
	clients.Wait()
}

// A job is one command that has fallen due.
type job struct {
	due     time.Duration
	command string
	key     checker.Key // a data key; commands on other keys derive theirs from it
	dice    uint32
}

var errBacklog = errors.New("not sent: the client was too far behind")

// A schedule draws one client's commands, at Poisson times that never depend on an answer.
type schedule struct {
	g    *Generator
	rng  *rand.Rand
	zipf *rand.Zipf // nil for even keys
	due  time.Duration
}

func (g *Generator) scheduleOf(n int) *schedule {
	s := &schedule{g: g, rng: rand.New(rand.NewPCG(g.Scenario.Seed, uint64(g.Part)<<32|uint64(n)))}
	if g.Scenario.Zipf > 1 {
		s.zipf = rand.NewZipf(s.rng, g.Scenario.Zipf, 1, uint64(g.Scenario.Keys-1))
	}
	return s
}

// next reports false once the run is over.
func (s *schedule) next() (job, bool) {
	plan := s.g.Scenario
	s.due += scenario.Seconds(s.rng.ExpFloat64() * float64(plan.Clients) / plan.RateAt(s.due)).Duration()
	return job{s.due, s.g.drawCommand(s.rng), s.drawKey(), s.rng.Uint32()}, s.due < plan.Seconds.Duration()
}

func (s *schedule) drawKey() checker.Key {
	keys := uint64(s.g.Scenario.Keys)
	if s.zipf == nil {
		return checker.Key(s.rng.Uint64N(keys))
	}
	return checker.Key(s.zipf.Uint64() * 2654435761 % keys) // scatters the hot keys
}

// drive sends one client's commands.
func (g *Generator) drive(ctx context.Context, n int, start time.Time, commands, renewals *lane) {
	jobs := g.scheduleOf(n)
	for next, more := jobs.next(); more && sleep(ctx, next.due-time.Since(start)); next, more = jobs.next() {
		lane := commands
		if next.command == "renew" {
			lane = renewals
		}
		// A generator that is itself seconds behind must not stretch the run by sending it all.
		if time.Since(start)-next.due > tooLate || !lane.offer(next) {
			g.ended(next, start, errBacklog)
		}
	}
}

// send runs a job on client n, and times it.
func (g *Generator) send(n int, j job, start time.Time) {
	g.ended(j, start, g.perform(g.clients[n], j))
}

func (g *Generator) ended(j job, start time.Time, err error) {
	if err != nil {
		g.Meter.Add(j.due, meter.Never)
		g.noteFailure(err)
	} else {
		g.Meter.Add(j.due, time.Since(start)-j.due)
	}
}

// hold renews client n's own lease three times a TTL, as etcd's KeepAlive would.
func (g *Generator) hold(ctx context.Context, n int, start time.Time) {
	s := g.Scenario
	period := time.Duration(s.LeaseTTL) * time.Second / 3
	rng := rand.New(rand.NewPCG(^s.Seed, uint64(g.Part)<<32|uint64(n)))
	for due := time.Duration(rng.Int64N(int64(period))); due < s.Seconds.Duration() && sleep(ctx, due-time.Since(start)); due += period {
		g.send(n, job{due: due, command: "hold", key: checker.Key(n)}, start)
	}
}

func (g *Generator) drawCommand(rng *rand.Rand) string {
	i, x := 0, rng.Float64()*g.weights[len(g.weights)-1]
	for i < len(g.weights)-1 && x >= g.weights[i] {
		i++
	}
	return scenario.Commands[i]
}

// sleep reports whether ctx is still live. Short sleeps do not listen for it, because
// thousands of goroutines selecting on one channel contend for its lock.
func sleep(ctx context.Context, d time.Duration) bool {
	const longest = 200 * time.Millisecond
	for end := time.Now().Add(d); d > 0 && ctx.Err() == nil; d = time.Until(end) {
		time.Sleep(min(d, longest))
	}
	return ctx.Err() == nil
}
