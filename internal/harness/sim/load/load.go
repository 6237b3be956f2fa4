// Package load is an open-loop load of many native clients, for a simulated cluster on sim.Hardware.
// Commands come at random whether or not earlier ones were answered, and only their latency is kept.
//
// Figures in this package are those of the real load. One simulated client stands for Scale real
// ones and sends as often as one of them, so it learns from its own calls as fast as they would.
package load

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/sim"
	"github.com/quarrystone/steadyhand/internal/harness/sim/score"
)

const (
	// Timeout is how long a caller waits.
	Timeout   = 5 * time.Second
	usualKeys = 5000
)

// Config describes a load.
type Config struct {
	Clients int
	// Rate is in commands a second, between bursts.
	Rate float64
	// Reads and Renewals are shares of the commands, and the rest are puts.
	Reads, Renewals float64
	// ValueBytes is the mean size of a value.
	ValueBytes int
	// LeaseTTL is in whole seconds. There are so many leases that each is renewed three times in it.
	LeaseTTL time.Duration
	Bursts   []Burst
	// Keys, if not zero, is fewer than the usual number, which a light load takes long to write.
	Keys int
	// ColdKeys is how many more there are, of the same size, which are written once beforehand.
	ColdKeys int
	// Pinned, if not zero, gives each client one endpoint, among so many from the leader on. Like etcd's
	// clients, it then has no way round a replica that is late.
	Pinned int
	// Zones are dealt out among the clients, which know those of the machines.
	Zones []string
	// Retries has a caller whose call fails make it again at once, for as long as any of its Timeout is left.
	Retries bool
	// Spare has clients hold a further connection, as those with TLS do.
	Spare bool
	// Hog, if it has any puts open, is one more client. Its calls are not on the Sheet.
	Hog Hog
}

// A Hog overwrites keys of its own as fast as it is answered.
type Hog struct {
	Open, Keys, ValueBytes int
	// BytesASecond, if not zero, is the most that it wants to write. It makes up for no time that it has lost.
	BytesASecond float64
	// Zipf, if not zero, is the exponent by which some of its keys are busier than others.
	Zipf float64
	// IgnoreValue has it keep the value of each key that it has written once.
	IgnoreValue bool
	// PastReadEvery, if not zero, is how often it makes a transaction that writes, and reads at a named revision.
	PastReadEvery time.Duration
}

// A Burst multiplies the rate for a time, by a factor that moves steadily from From to To.
type Burst struct {
	At, For  time.Duration
	From, To float64
}

// RateAt is the rate at a time since the start.
func (cfg Config) RateAt(at time.Duration) float64 {
	rate := cfg.Rate
	for _, b := range cfg.Bursts {
		if at >= b.At && at < b.At+b.For {
			rate *= b.From + (b.To-b.From)*float64(at-b.At)/float64(b.For)
		}
	}
	return rate
}

// A Load is the clients of one run.
type Load struct {
	// Sheet has the simulated commands, of which there are fewer than real ones by the scale.
	Sheet score.Sheet
	// InZone counts the copies of calls that went to a machine in their client's zone.
	InZone int
	// HogBytes counts the real bytes of the values that the Hog has written.
	HogBytes int

	cfg     Config
	scale   int
	cluster *sim.Cluster
	rand    *rand.Rand
	began   time.Duration
	clients []*client
	open    int // calls that have not ended

	puts, gets [][]byte // encoded requests, which every command shares
	leases     []lease
	nextLease  int
	copies     []int // sent to each machine
}

type lease struct {
	renewal    []byte
	lost       bool
	answeredAt time.Duration // since the load began
	neglected  bool          // it once went a whole TTL without an answer
}

// New connects the clients, and grants the leases. It lets time pass until that is done.
func New(c *sim.Cluster, cfg Config, scale int, seed uint64) (*Load, error) {
	l := &Load{
		cfg: cfg, scale: scale, cluster: c, rand: rand.New(rand.NewPCG(seed, 3)), copies: make([]int, len(c.Machines)),
	}
	for i := range cmp.Or(cfg.Keys, usualKeys) {
		key := fmt.Appendf(nil, "key%06d", i)
		value := make([]byte, cfg.ValueBytes/2+l.rand.IntN(cfg.ValueBytes+1))
		l.puts = append(l.puts, encode(&pb.PutRequest{Key: key, Value: value}))
		l.gets = append(l.gets, encode(&pb.RangeRequest{Key: key}))
	}
	for i := range max(cfg.Clients/scale, 1) {
		l.clients = append(l.clients, newClient(l, uint64(i+1)))
	}
	c.Run(2 * time.Second) // in which each makes its second connection
	return l, l.prepare()
}

// prepare writes every key and grants every lease, slowly enough to look like no burst.
func (l *Load) prepare() error {
	c, failed := l.cluster, 0
	send := func(op api.Op, body []byte) {
		l.submit(op, body, func(a *service.Answer) {
			if a == nil || a.Err != nil {
				failed++
			}
		})
		c.Run(l.gap(l.cfg.Rate / 2))
	}
	// One simulated key holds the values of many real ones, since they matter only for their size.
	const together = 8
	for i := range l.cfg.ColdKeys / l.scale / together {
		send(api.Op_OP_PUT, encode(&pb.PutRequest{Key: fmt.Appendf(nil, "cold%07d", i), Value: make([]byte, together*l.cfg.ValueBytes)}))
		c.Run((together - 1) * l.gap(l.cfg.Rate/2))
	}
	if l.cfg.Reads > 0 {
		for _, put := range l.puts {
			send(api.Op_OP_PUT, put)
		}
	}
	for i := range int64(l.cfg.Rate * l.cfg.Renewals * l.cfg.LeaseTTL.Seconds() / 3 / float64(l.scale)) {
		send(api.Op_OP_LEASE_GRANT, encode(&pb.LeaseGrantRequest{ID: i + 1, TTL: int64(l.cfg.LeaseTTL.Seconds())}))
		l.leases = append(l.leases, lease{renewal: encode(&pb.LeaseKeepAliveRequest{ID: i + 1})})
	}
	l.Drain()
	if failed > 0 {
		return fmt.Errorf("%d commands failed before the load began", failed)
	}
	return nil
}

func encode(m proto.Message) []byte {
	body, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return body
}

// Start begins the load, which lasts for the given time. The Sheet's times count from now.
func (l *Load) Start(lasts time.Duration) {
	c := l.cluster
	l.began = c.Now()
	var arrive func()
	arrive = func() {
		at := c.Now() - l.began
		if at < lasts {
			l.command(at)
			c.After(l.gap(l.cfg.RateAt(at)), arrive)
		}
	}
	arrive()
	l.startHog(lasts)
}

// Drain lets time pass until every call has ended.
func (l *Load) Drain() { l.cluster.RunUntil(2*Timeout, func() bool { return l.open == 0 }) }

// gap returns the time to the next simulated command, at a real rate.
func (l *Load) gap(rate float64) time.Duration {
	return time.Duration(l.rand.ExpFloat64() * float64(l.scale) / rate * float64(time.Second))
}

func (l *Load) command(due time.Duration) {
	record := func(a *service.Answer) {
		if a == nil {
			l.Sheet.Failed(due)
		} else {
			l.Sheet.Answered(due, l.cluster.Now()-l.began)
		}
	}
	switch draw := l.rand.Float64(); {
	case draw < l.cfg.Reads:
		l.submit(api.Op_OP_RANGE, l.gets[l.rand.IntN(len(l.gets))], record)
	case draw < l.cfg.Reads+l.cfg.Renewals:
		next := &l.leases[l.nextLease%len(l.leases)]
		l.nextLease++
		l.submit(api.Op_OP_LEASE_RENEW, next.renewal, func(a *service.Answer) {
			record(a)
			if a == nil {
				return
			}
			now := l.cluster.Now() - l.began
			next.lost = next.lost || hasExpired(a)
			next.neglected = next.neglected || now-next.answeredAt > l.cfg.LeaseTTL
			next.answeredAt = now
		})
	default:
		l.submit(api.Op_OP_PUT, l.puts[l.rand.IntN(len(l.puts))], record)
	}
}

func hasExpired(a *service.Answer) bool {
	var response pb.LeaseKeepAliveResponse
	return a.Err != nil || proto.Unmarshal(a.Body, &response) != nil || response.TTL <= 0
}

// submit has any client make a call. Done gets its final answer, or nil if it failed.
func (l *Load) submit(op api.Op, body []byte, done func(*service.Answer)) {
	l.open++
	c, deadline := l.clients[l.rand.IntN(len(l.clients))], l.cluster.Now()+Timeout
	var ended func(*service.Answer)
	ended = func(a *service.Answer) {
		if a == nil && l.cfg.Retries && l.cluster.Now() < deadline {
			l.cluster.After(time.Millisecond, func() { c.begin(op, body, deadline, ended) })
			return
		}
		l.open--
		done(a)
	}
	c.begin(op, body, deadline, ended)
}

// LeasesLost counts the real leases that expired, although their holders never stopped renewing them.
func (l *Load) LeasesLost() int { return l.countLeases(func(each lease) bool { return each.lost }) }

// LeasesNeglected counts those that went a whole TTL between two answers, after which KeepAlive would have given up.
func (l *Load) LeasesNeglected() int {
	return l.countLeases(func(each lease) bool { return each.neglected })
}

func (l *Load) countLeases(counts func(lease) bool) (n int) {
	for _, each := range l.leases {
		if counts(each) {
			n += l.scale
		}
	}
	return n
}

// TakeCopies returns how many real calls each machine has been sent since the last time, with
// hedges and retries.
func (l *Load) TakeCopies() []int {
	copies := l.copies
	l.copies = make([]int, len(copies))
	return copies
}
