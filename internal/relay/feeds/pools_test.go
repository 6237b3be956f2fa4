package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing"
)

// addUser adds one who may read everything, through a role of the same name.
func (b *bench) addUser(name string) {
	everything := &authpb.Permission{Key: []byte{0}, RangeEnd: []byte{0}}
	b.apply(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}})
	b.apply(api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: name})
	b.apply(api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: everything})
	b.apply(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: name})
}

func (b *bench) enableAuth() {
	b.addUser("root")
	b.apply(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
}

// revoke takes away all keys before "1" from a reader's user.
func (b *bench) revoke(c *reader) {
	name, _ := api.Vouched(c.stream().credential)
	rest := &authpb.Permission{Key: []byte("1"), RangeEnd: []byte{0}}
	b.apply(api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{Name: string(name), Perm: rest})
	b.apply(api.Op_OP_AUTH_ROLE_REVOKE_PERMISSION, &pb.AuthRoleRevokePermissionRequest{Role: string(name), Key: []byte{0}, RangeEnd: []byte{0}})
	c.revokedAt = b.store.Revision()
}

// addWorkers adds readers that watch the key "0", and one of their own.
func (b *bench) addWorkers(workers []*reader, n int) []*reader {
	for range n {
		i := len(workers)
		var credential []byte
		if b.store.Auth().Enabled() {
			b.addUser(fmt.Sprint("user", i))
			credential = api.Vouch(fmt.Sprint("user", i))
		}
		c := b.newReader(credential, share.User(uint32(i+1)))
		c.room = 1 << 30
		c.create(&pb.WatchCreateRequest{Key: []byte("0"), WatchId: int64(i % 3)})
		c.create(&pb.WatchCreateRequest{Key: fmt.Append(nil, i+1), WatchId: 3})
		workers = append(workers, c)
	}
	return workers
}

// expectCurrent requires that each reader has had every event, unless its stream had to end.
func (b *bench) expectCurrent(readers []*reader) {
	b.t.Helper()
	b.put("unwatched")
	for _, c := range readers {
		c.progress = b.store.Revision()
		c.read(1 << 30)
		c.Request(progressRequest)
	}
	b.settle()
	for i, c := range readers {
		if c.ended {
			continue
		}
		if len(c.asked) > 0 || len(c.watches) > 0 && c.progress != 0 {
			b.t.Errorf("stream %d still waits for %d watches, or for progress to %d", i, len(c.asked), c.progress)
		}
		for _, w := range c.watches {
			if c.revokedAt != 0 && string(w.Key) == "0" {
				b.t.Errorf("stream %d keeps a watch that has been revoked", i)
			}
		}
	}
}

func (b *bench) creations() int { return b.replicas[0].creations + b.replicas[1].creations }

func TestNoEventReachesAUserWhoMayNotReadIt(t *testing.T) {
	guarded := 0
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := newBench(t, seed)
			b.enableAuth()
			workers := b.addWorkers(nil, 8)
			for range 1500 {
				switch c, n := workers[b.rng.IntN(len(workers))], b.rng.IntN(300); {
				case n < 2 && c.revokedAt == 0:
					for _, w := range c.stream().watches {
						if w.guard != 0 {
							guarded++
						}
					}
					b.revoke(c)
				case n == 2:
					c.Close()
					c.ended = true
				case n < 6:
					workers = b.addWorkers(workers, 1)
				case n == 6:
					b.putBytes(fmt.Sprint(b.rng.IntN(4)), quietBytes)
				}
				b.step(workers)
			}
			b.expectCurrent(workers)
			for _, c := range workers {
				c.Close()
			}
			b.expectEmpty()
		})
	}
	if guarded < 100 {
		t.Errorf("only %d merged watches were revoked", guarded)
	}
}

func TestRevocationsNeitherHoldUpAPoolNorSendItToASlowReplica(t *testing.T) {
	const revoked = 6
	b := newBench(t, 0)
	b.enableAuth()
	b.replicas[1].state = routing.Slow
	workers := b.addWorkers(nil, 2*revoked)
	b.settle()
	for i, victim := range workers[revoked:] {
		b.revoke(victim)
		b.put("0")
		b.run(50 * time.Millisecond)
		for _, c := range workers[:revoked] {
			if c.events != i+1 {
				t.Fatalf("after revocation %d, another user has had %d events", i+1, c.events)
			}
		}
		if b.links[1].feeds.Len() > 0 {
			t.Errorf("after revocation %d, a feed is at the slow replica", i+1)
		}
	}
	b.expectCurrent(workers)
}

func TestARestingFleetCostsTheReplicasNothingForEachWorker(t *testing.T) {
	const size, pools = 2000, 2*2000/(poolWeight-joiningWeight) + 1
	b := newBench(t, 0)
	b.enableAuth()
	workers := b.addWorkers(nil, size)
	b.settle()
	before := b.replicas[0].controls + b.replicas[1].controls
	b.run(10 * time.Second)
	if sent := b.replicas[0].controls + b.replicas[1].controls - before; sent == 0 || sent > 5*pools {
		t.Errorf("in ten seconds at rest, the replicas were sent %d frames", sent)
	}
	for _, o := range b.outlets {
		if !o.shared {
			t.Error("a stream counts against one of its users")
		}
	}

	b.put("0")
	b.carryUp(b.replicas[0], 0)
	if copies := len(b.replicas[0].down) + len(b.replicas[1].down); copies > pools {
		t.Errorf("the replicas sent %d copies of one change", copies)
	}
	for _, r := range b.replicas {
		b.carryDown(r, 1<<30)
	}
	lacks := func(c *reader) bool { return c.events == 0 }
	if told := len(slices.DeleteFunc(slices.Clone(workers), lacks)); told > 2*sliceWork {
		t.Errorf("%d were told of it before the loop could look at its calls", told)
	}
	if b.carry(); slices.ContainsFunc(workers, lacks) {
		t.Error("some were not told")
	}
}

func TestWatchesLeaveASlowReplicaAtABoundedPace(t *testing.T) {
	const size = 6000
	b := newBench(t, 0)
	workers := b.addWorkers(nil, size)
	if b.run(20 * time.Millisecond); b.creations() > 2000 {
		t.Errorf("a crowd asked for %d watches in 20 ms", b.creations())
	}
	b.settle()

	before := b.creations()
	b.replicas[0].state = routing.Slow
	if b.run(10 * time.Millisecond); b.creations()-before > 2*poolWeight {
		t.Errorf("%d watches moved in 10 ms", b.creations()-before)
	}
	if b.run(time.Second / 2); b.links[0].feeds.Len() > 0 {
		t.Error("some stay at the slow replica")
	}

	flap := func(d time.Duration) {
		for end := b.now + d; b.now < end; b.run(time.Second / 2) {
			b.replicas[0].state, b.replicas[1].state = b.replicas[1].state, b.replicas[0].state
			b.put(fmt.Sprint(b.rng.IntN(size)))
		}
	}
	flap(5 * time.Second)
	before = b.creations()
	if flap(10 * time.Second); b.creations()-before > 2*size {
		t.Errorf("twenty verdicts moved %d watches", b.creations()-before)
	}
	b.replicas[0].state, b.replicas[1].state = routing.Silent, routing.Healthy
	if b.run(time.Second / 2); b.links[0].feeds.Len() > 0 {
		t.Error("after those, some stay at a silent replica")
	}
	b.expectCurrent(workers)
}

func TestBusyWatchesDoNotShareAFeedWithQuietOnes(t *testing.T) {
	b := newBench(t, 0)
	workers := b.addWorkers(nil, 20)
	for _, c := range workers[:3] {
		c.create(&pb.WatchCreateRequest{Key: []byte("busy"), WatchId: 4})
	}
	if b.settle(); len(b.outlets) != 1 {
		t.Fatalf("at rest there are %d feeds", len(b.outlets))
	}
	for range 100 {
		b.putBytes("busy", quietBytes/2)
		b.run(100 * time.Millisecond)
	}
	if f := workers[0].stream().feed; len(b.outlets) != 2 || len(f.streams) != 3 {
		t.Errorf("there are %d feeds, and the busy one has %d streams", len(b.outlets), len(f.streams))
	}
	if b.expectCurrent(workers); len(b.outlets) != 1 {
		t.Errorf("at rest again there are %d feeds", len(b.outlets))
	}
}

// It could not be asked for again once its token has expired.
func TestAWatchWithoutAReceiptStaysWhereItIs(t *testing.T) {
	b := newBench(t, 0)
	for range 2 {
		b.newReader([]byte(api.Token{User: 1}.String()), 10).create(&pb.WatchCreateRequest{Key: []byte("0")})
	}
	if b.settle(); b.creations() != 2 {
		t.Errorf("they were asked for %d times", b.creations())
	}
}

type discard struct{}

func (discard) Send(_, _ []byte) bool { return true }
func (discard) End(error)             {}

// BenchmarkAChange includes the replicas' work.
func BenchmarkAChange(t *testing.B) {
	const size = 15_000
	b := newBench(t, 0)
	before := heapBytes()
	for i := range size {
		s := b.Open(discard{}, nil, share.Holder{Tenant: share.User(uint32(i + 1))})
		s.Request(creating(&pb.WatchCreateRequest{Key: []byte("config")}))
		s.Request(creating(&pb.WatchCreateRequest{Key: fmt.Append(nil, "assignments/", i)}))
	}
	b.settle()
	held := heapBytes() - before
	for t.Loop() {
		b.putBytes("config", 1000)
		b.carry()
	}
	t.ReportMetric(float64(t.Elapsed())/float64(t.N)/size, "ns/worker")
	t.ReportMetric(float64(held)/size, "B/worker")
}
