package frontend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const aSecondsWork = 2e9

// renewers are three frontends, and a store that applies their batches once a millisecond. Only the lease 1 has keys.
type renewers struct {
	store     *store.Store
	frontends []*Frontend
	view      View
	log       []*wire.Batch
	cost      int64
}

func newRenewers(t *testing.T) *renewers {
	r := &renewers{store: store.New(), view: View{Serving: true, HasLeader: true}}
	t.Cleanup(r.store.Close)
	add := func(op api.Op, request proto.Message) {
		body, _ := proto.Marshal(request)
		r.log = append(r.log, &wire.Batch{Commands: []*api.Command{{Op: op, Body: body}}})
	}
	add(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for i := range 12 {
		add(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, "k", i), Lease: 1})
	}
	r.run(time.Millisecond)
	r.store.SetAuth(auth.Import(true, 1, []*authpb.User{{Name: []byte("user"), Roles: []string{"role"}}}, []*authpb.Role{{
		Name: []byte("role"), KeyPermission: []*authpb.Permission{{PermType: authpb.Permission_WRITE, Key: []byte("k"), RangeEnd: []byte("l")}},
	}}))
	for boot := range uint64(3) {
		r.frontends = append(r.frontends, New(Config{
			Incarnation: 1 + boot, Room: admission.Bytes{1 << 30, 1 << 30}, BatchBytes: 64 << 10, CallTimeout: time.Minute, CostUnit: store.DefaultMaxCost,
			Effects: Effects{Forward: func(b *wire.Batch) { r.log = append(r.log, b) }, Queued: func(time.Duration) {}, WakeAt: func(time.Duration) {}},
		}))
	}
	r.store.ReportRenewals(func(b *wire.Batch, sets []store.Renewed) {
		for _, set := range sets {
			r.cost += set.Cost(0, len(set.TTLs))
		}
		if r.cost > aSecondsWork {
			t.Fatalf("renewals took a second's work within %v", r.view.Now)
		}
		for _, f := range r.frontends {
			f.AnswerRenewals(r.view, b, sets)
		}
		r.frontends[b.Incarnation-1].BatchApplied(r.view, b.Number, false)
	})
	return r
}

func (r *renewers) run(d time.Duration) {
	for end := r.view.Now + d; r.view.Now < end; r.view.Now += time.Millisecond {
		for _, f := range r.frontends {
			f.Step(r.view)
			f.Sweep(r.view)
		}
		r.view.Applied++
		r.store.Apply(r.view.Applied, 1, &wire.Entry{Rules: version.Rules, Batches: r.log}, nil)
		r.log = nil
	}
}

// keepRenewing sends a full set again whenever it has been answered, and notes the longest wait.
func (r *renewers) keepRenewing(f *Frontend, party uint32, client uint64, lease int64, longest *time.Duration) {
	c, began := service.RenewalOf(slices.Repeat([]int64{lease}, 1+api.MaxRenewed)...), r.view.Now
	c.Credential = api.Vouch("user")
	f.Submit(r.view, &service.Call{Command: c, Tenant: share.User(party), Client: client, Done: func(service.Answer) {
		*longest = max(*longest, r.view.Now-began)
		r.keepRenewing(f, party, client, lease, longest)
	}}, store.Write, began)
}

func TestCostlyRenewalsGetAQuarterOfTheTimeAndDelayOnlyTheirSender(t *testing.T) {
	r := newRenewers(t)
	var floodersWait, bystandersWait time.Duration
	for client := range uint64(150) {
		r.keepRenewing(r.frontends[client%3], 1, client, 1, &floodersWait)
	}
	r.run(200 * time.Millisecond)
	r.cost = 0
	r.keepRenewing(r.frontends[0], 2, 1000, 2, &bystandersWait)
	r.run(time.Second)
	if part := float64(r.cost) / aSecondsWork; part < 0.15 || part > 0.35 {
		t.Errorf("renewals took %.2f of the time", part)
	}
	if bystandersWait == 0 || bystandersWait > 2*time.Millisecond || r.frontends[0].RenewalWait() > 2*time.Millisecond {
		t.Errorf("another user waited for %v, and expiry for %v", bystandersWait, r.frontends[0].RenewalWait())
	}
}

func TestOneWorkersFloodDoesNotHoldUpTheOthersBehindItsRelay(t *testing.T) {
	r := newRenewers(t)
	for range 200 {
		r.keepRenewing(r.frontends[0], 1, 1, 1, new(time.Duration))
	}
	r.run(200 * time.Millisecond)
	for origin, leases := range []int{100, 1 + api.MaxRenewed} {
		c, answered := service.RenewalOf(slices.Repeat([]int64{2}, leases)...), false
		c.Credential = api.Vouch("user")
		call := &service.Call{Command: c, Tenant: share.User(1), Client: 1, Origin: uint32(origin), Done: func(service.Answer) { answered = true }}
		r.frontends[0].Submit(r.view, call, store.Write, r.view.Now)
		if r.run(50 * time.Millisecond); !answered {
			t.Errorf("a set of %d from origin %d waits behind the flood", leases, origin)
		}
	}
}
