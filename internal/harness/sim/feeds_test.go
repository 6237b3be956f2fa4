package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A feeding is a cluster with standbys, and what has lately been sent to and by them.
type feeding struct {
	*Cluster
	t          *testing.T
	standbys   []*Machine
	entries    map[[2]*Machine]int // by sender and standby
	pieceBytes int
	toLeader   int // Raft's messages from the standbys
}

func newFeeding(t *testing.T, voters, standbys int) *feeding {
	t.Helper()
	c := founded(t, Config{Replicas: voters, Spares: standbys, Latency: 250 * time.Microsecond})
	f := &feeding{Cluster: c, t: t, standbys: c.StartStandbys(standbys), entries: map[[2]*Machine]int{}}
	c.overhear = func(from, to *Machine, m *wire.Message) {
		if n := len(m.Piece.GetEntries()) + len(m.Raft.GetEntries()); n > 0 {
			f.entries[[2]*Machine{from, to}] += n
		}
		f.pieceBytes += m.Piece.SizeVT()
		if m.Raft != nil && slices.Contains(f.standbys, from) && raftpb.MessageType(m.Raft.Type) != raftpb.MsgPreVote {
			f.toLeader++
		}
	}
	c.Run(time.Second)
	f.serve(100*ms, c.Leader())
	return f
}

// feeders lists those that sent m entries during the last call of serve.
func (f *feeding) feeders(m *Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(f.Machines), func(from *Machine) bool { return f.entries[[2]*Machine{from, m}] == 0 })
}

// serve offers each of some machines a write and a linearizable read in every millisecond. It returns each machine's latencies, sorted.
func (f *feeding) serve(lasts time.Duration, at ...*Machine) [][]time.Duration {
	f.t.Helper()
	clear(f.entries)
	f.toLeader, f.pieceBytes = 0, 0
	latencies, open := make([][]time.Duration, len(at)), 0
	for end, key := f.Now()+lasts, 0; f.Now() < end; key++ {
		for i, m := range at {
			for _, c := range []*api.Command{putOf(key%100, 1000), command(api.Op_OP_RANGE, &pb.RangeRequest{Key: []byte("k000001")})} {
				began, o := f.Now(), offer(f.Cluster, m, service.Call{Command: c})
				open++
				f.After(time.Second, func() {
					if open--; !o.done || o.Err != nil {
						f.t.Errorf("a call at %s was not served: %v", m.name, o.Err)
					}
					latencies[i] = append(latencies[i], o.at-began)
				})
			}
		}
		f.Run(ms)
	}
	f.RunUntil(2*time.Second, func() bool { return open == 0 })
	if f.t.Failed() {
		f.t.FailNow()
	}
	for _, l := range latencies {
		slices.Sort(l)
	}
	return latencies
}

func percentile(sorted []time.Duration, p int) time.Duration { return sorted[(len(sorted)-1)*p/100] }

func TestStandbysAreFedByFollowersAndCostTheLeaderNextToNothing(t *testing.T) {
	t.Parallel()
	f := newFeeding(t, 5, 4)
	leader := f.Leader()
	latencies := f.serve(time.Second, f.standbys[0], followers(f.Cluster)[0])
	var feeders []*Machine
	for _, m := range f.standbys {
		from := f.feeders(m)
		if len(from) != 1 || from[0] == leader || from[0].Member().Standby {
			t.Fatalf("%s was fed by %d, of which the first is %s; %s leads", m.name, len(from), from[0].name, leader.name)
		}
		feeders = append(feeders, from[0])
	}
	if len(slices.Compact(feeders)) == 1 {
		t.Errorf("%s feeds them all", feeders[0].name)
	}
	if most := len(f.standbys) * 2 * 120; f.toLeader > most { // for the 2 s, a heartbeat in 10 ms and an acknowledgement in 80
		t.Errorf("the standbys sent the leader %d of Raft's messages, want at most %d", f.toLeader, most)
	}
	standby, follower := percentile(latencies[0], 99), percentile(latencies[1], 99)
	if t.Logf("p99 is %v at a standby, and %v at a follower", standby, follower); standby > follower+ms {
		t.Fail()
	}
}

// A feeder that sent the whole log itself would need twice the link that any other voter does.
func TestAFeederLeavesOutTheBatchesThatAStandbyHasCopiesOf(t *testing.T) {
	t.Parallel()
	const written = 1000 * 1000 // by each frontend, in a second
	f := newFeeding(t, 5, 1)
	m, feeder := f.standbys[0], f.feeders(f.standbys[0])[0]
	other := slices.DeleteFunc(followers(f.Cluster), func(o *Machine) bool { return o == feeder || o == m })[0]
	if f.serve(time.Second, m, feeder, other); f.pieceBytes > written/2 {
		t.Errorf("the feeder sent %d bytes, and %d were written", f.pieceBytes, 3*written)
	}
	other.withholds = func(m *wire.Message) bool { return m.Copy != nil }
	if worst := percentile(f.serve(time.Second, m, other)[0], 100); worst > 10*ms || len(f.feeders(m)) != 1 {
		t.Errorf("with copies lost, a call took %v, and it had %d feeders", worst, len(f.feeders(m)))
	}
}

func TestAStandbySoonLeavesAFeederThatIsLate(t *testing.T) {
	for name, fault := range map[string]func(f *feeding, feeder *Machine){
		"frozen": func(_ *feeding, m *Machine) { m.Pause(time.Minute) },
		"killed": func(_ *feeding, m *Machine) { m.Kill() },
		"far":    func(f *feeding, m *Machine) { delayLinks(f.Cluster, m, 15*ms) },
		// No verdict follows from these.
		"silent to it":   func(_ *feeding, m *Machine) { m.withholds = func(m *wire.Message) bool { return m.Piece != nil } },
		"a narrow lane":  func(f *feeding, m *Machine) { f.Link(m, f.standbys[0]).BulkBytesASecond = 500 << 10 },
		"one slow link":  func(f *feeding, m *Machine) { f.Link(m, f.standbys[0]).Delay = 20 * ms },
		"one broken way": func(f *feeding, m *Machine) { f.Link(m, f.standbys[0]).Cut = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFeeding(t, 5, 1)
			m := f.standbys[0]
			fault(f, f.feeders(m)[0])
			latencies := f.serve(3*time.Second, m)[0]
			p99, worst := percentile(latencies, 99), percentile(latencies, 100)
			if t.Logf("p99 is %v, and the worst %v", p99, worst); p99 > 10*ms || worst > 30*ms {
				t.Fail()
			}
			if slices.Contains(f.feeders(m), f.Leader()) {
				t.Error("the leader fed it")
			}
		})
	}
}

func TestTheLeaderFeedsAStandbyOnlyWhileNoFollowerCan(t *testing.T) {
	t.Parallel()
	f := newFeeding(t, 3, 1)
	m, leader := f.standbys[0], f.Leader()
	for _, follower := range followers(f.Cluster) {
		follower.withholds = func(m *wire.Message) bool { return m.Piece != nil }
	}
	if worst := percentile(f.serve(2*time.Second, m)[0], 100); worst > 300*ms {
		t.Errorf("a call took %v", worst)
	}
	f.stopWithholding()
	f.Run(6 * time.Second)
	if f.serve(time.Second, m); slices.Contains(f.feeders(m), leader) {
		t.Error("the leader still feeds it")
	}
}

func TestASickStandbyChangesNothingForTheOthers(t *testing.T) {
	for name, fault := range map[string]func(*feeding, *Machine){
		"frozen":      func(_ *feeding, m *Machine) { m.Pause(4 * time.Second) },
		"hung disk":   func(_ *feeding, m *Machine) { m.HangDisk(4 * time.Second) },
		"narrow link": func(_ *feeding, m *Machine) { m.BytesASecond = 200 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFeeding(t, 3, 2)
			sick, term := f.standbys[0], f.Leader().Status().Term
			others := slices.DeleteFunc(slices.Clone(f.Machines), func(m *Machine) bool { return m == sick })
			before := f.serve(time.Second, others...)
			fault(f, sick)
			for i, after := range f.serve(2*time.Second, others...) {
				if was, is := percentile(before[i], 99), percentile(after, 99); is > was*11/10 {
					t.Errorf("p99 at %s went from %v to %v", others[i].name, was, is)
				}
			}
			sick.BytesASecond = 0
			f.Run(5 * time.Second)
			if p99 := percentile(f.serve(time.Second, sick)[0], 99); p99 > 10*ms || f.Leader().Status().Term != term {
				t.Errorf("afterwards its own p99 is %v%s", p99, f.describe())
			}
		})
	}
}

func TestAStandbyServesThroughAChangeOfLeader(t *testing.T) {
	t.Parallel()
	f := newFeeding(t, 5, 2)
	f.Leader().Pause(time.Minute)
	latencies := f.serve(time.Second, f.standbys[0], f.standbys[1], followers(f.Cluster)[0])
	for _, standby := range latencies[:2] {
		if worst, followers := percentile(standby, 100), percentile(latencies[2], 100); worst > followers+10*ms {
			t.Errorf("a call took %v at a standby, and at most %v at a follower", worst, followers)
		}
	}
}

func TestNoCallStallsWhileAStandbyAndAVoterChangePlaces(t *testing.T) {
	t.Parallel()
	f := newFeeding(t, 5, 2)
	from := f.feeders(f.standbys[0])[0]
	f.After(200*ms, func() { f.SetSwaps(&api.SwapRequest{From: from.id}, func(error) {}) })
	for i, latencies := range f.serve(time.Second, f.Machines...) {
		if worst := percentile(latencies, 100); worst > 20*ms {
			t.Errorf("a call at %s took %v", f.Machines[i].name, worst)
		}
	}
	f.serve(time.Second, from)
	for _, m := range f.Machines {
		if m != f.Leader() && m.Member().Standby == slices.Contains(f.feeders(m), f.Leader()) || !from.Member().Standby {
			t.Errorf("%s is fed by the wrong member: %v", m.name, f.ledger.roster())
		}
	}
}

// B2000. Every follower's way to the standby is narrow, so each entry takes 30 ms.
func TestAStandbyWhoseFeedIsALittleLateStillTakesAVote(t *testing.T) {
	t.Parallel()
	c, standbys := withStandbys(t, 3, 1)
	m, slow := standbys[0], followers(c)[0]
	for _, from := range c.Machines {
		c.Link(from, m).BulkBytesASecond = 40_000
	}
	var write func()
	write = func() {
		offer(c, c.Leader(), service.Call{Command: putOf(1, 1000)})
		c.After(50*ms, write)
	}
	write()
	c.Run(5 * time.Second)
	if verdict := c.Leader().Status().Members[m.index].Slow; verdict != "behind" {
		t.Fatalf("the verdict on the standby is %q", verdict)
	}
	slow.Fsync = 200 * ms
	awaitStandby(t, c, slow)
}
