package throttle

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

const rate = 100

func viewOf(q quota.Quota) View {
	users := auth.Import(true, 1, []*authpb.User{{Name: []byte("root"), Roles: []string{"root"}}, {Name: []byte("a")}, {Name: []byte("b")}}, nil)
	return View{Now: time.Hour, Auth: users, Quotas: quota.Users{q.User: q}}
}

func callBy(v View, user string, op api.Op) *service.Call {
	return &service.Call{Command: &api.Command{Op: op}, Tenant: share.User(v.Auth.User(user).ID())}
}

// offer makes calls in one instant, and counts what becomes of them.
func offer(th *Throttle, v View, user string, op api.Op, calls int) (passed, delayed, refused int) {
	for range calls {
		switch kept, refusal := th.Take(v, callBy(v, user, op), store.Write, 100); {
		case kept:
			delayed++
		case refusal != nil:
			refused++
		default:
			passed++
		}
	}
	return passed, delayed, refused
}

func TestCallsOverTheRateAreDelayedAndThenRefused(t *testing.T) {
	th, v := New(1<<20), viewOf(quota.Quota{User: "a", Rate: rate})
	if passed, delayed, refused := offer(th, v, "a", api.Op_OP_PUT, 200); passed != 100 || delayed != 25 || refused != 75 {
		t.Fatalf("%d passed, %d were delayed and %d refused", passed, delayed, refused)
	}
	_, refusal := th.Take(v, callBy(v, "a", api.Op_OP_RANGE), store.Read, 100)
	if refusal.Outcome != service.Refused || !strings.Contains(refusal.Err.Error(), `the user "a" is limited to 100 calls a second`) {
		t.Errorf("the refusal is %+v", refusal)
	}
	th.Report(v)
	for i := range time.Duration(25) {
		at := th.WakeAt()
		early, _ := th.Next(at - 1)
		if due, _ := th.Next(at); at != v.Now+(i+1)*10*time.Millisecond || early != nil || due == nil {
			t.Fatalf("call %d waited for %v", i, at-v.Now)
		}
	}
	if !th.Idle() || th.Queue().Depth != 0 || th.Counts() != (service.Throttled{Delayed: 25, Refused: 76}) {
		t.Errorf("it holds %+v, and counted %+v", th.Queue(), th.Counts())
	}
}

func TestWhatIsNeverThrottled(t *testing.T) {
	for name, each := range map[string]struct {
		quota  quota.Quota
		user   string
		op     api.Op
		exempt bool
	}{
		"a renewal":             {quota.Quota{User: "a", Rate: 1}, "a", api.Op_OP_LEASE_RENEW, true},
		"a barrier (B1913)":     {quota.Quota{User: "a", Rate: 1}, "a", api.Op_OP_AUTH_STATUS, true},
		"another user":          {quota.Quota{User: "a", Rate: 1}, "b", api.Op_OP_PUT, true},
		"a warning":             {quota.Quota{User: "a", Rate: 1, WarnOnly: true}, "a", api.Op_OP_PUT, true},
		"a limit on leases":     {quota.Quota{User: "a", Leases: 1}, "a", api.Op_OP_PUT, true},
		"root's change of mind": {quota.Quota{User: "root", Rate: 1}, "root", api.Op_OP_QUOTA_REMOVE, true},
		"another user's":        {quota.Quota{User: "a", Rate: 1}, "a", api.Op_OP_QUOTA_REMOVE, false},
	} {
		th, v := New(1<<20), viewOf(each.quota)
		offer(th, v, each.user, api.Op_OP_PUT, 10)
		if passed, _, _ := offer(th, v, each.user, each.op, 10); (passed == 10) != each.exempt || (th.Counts().Warned > 0) != each.quota.WarnOnly {
			t.Errorf("%s: %d of 10 passed, and it counted %+v", name, passed, th.Counts())
		}
	}
}

func TestAWaitIsBoundedByRoomAndByTheCallsTimeout(t *testing.T) {
	th, v := New(1000), viewOf(quota.Quota{User: "a", Rate: rate})
	if _, delayed, _ := offer(th, v, "a", api.Op_OP_PUT, 200); delayed == 0 || delayed > 10 {
		t.Errorf("%d calls of 100 bytes wait in 1,000", delayed)
	}
	th = New(1 << 20)
	offer(th, v, "a", api.Op_OP_PUT, 104)
	hurried, patient := callBy(v, "a", api.Op_OP_PUT), callBy(v, "a", api.Op_OP_PUT)
	hurried.Timeout, patient.Timeout = 50*time.Millisecond, time.Second
	if _, refusal := th.Take(v, hurried, store.Write, 1); refusal == nil {
		t.Error("a call waits for all of its timeout")
	}
	if kept, _ := th.Take(v, patient, store.Write, 1); !kept || patient.Timeout != 950*time.Millisecond {
		t.Errorf("after 50 ms a call would have %v left", patient.Timeout)
	}
}

// run offers calls at random times to five replicas, whose reports take 2 ms, for a minute.
func run(perSecond float64, replicaOf func(*rand.Rand, time.Duration) int) (taken, refused int) {
	type report struct {
		at    time.Duration
		from  int
		calls *wire.UserCalls
	}
	v, random := viewOf(quota.Quota{User: "a", Rate: rate}), rand.New(rand.NewPCG(1, 2))
	replicas := []*Throttle{New(1 << 20), New(1 << 20), New(1 << 20), New(1 << 20), New(1 << 20)}
	var sent []report
	for start, nextCall := v.Now, v.Now; v.Now < start+time.Minute; v.Now += time.Millisecond {
		for ; nextCall <= v.Now; nextCall += time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)) {
			passed, delayed, turnedAway := offer(replicas[replicaOf(random, v.Now)], v, "a", api.Op_OP_PUT, 1)
			taken, refused = taken+passed+delayed, refused+turnedAway
		}
		for i, th := range replicas {
			for c, _ := th.Next(v.Now); c != nil; {
				c, _ = th.Next(v.Now)
			}
			if calls := th.Report(v); calls != nil {
				sent = append(sent, report{v.Now + 2*time.Millisecond, i, calls})
			}
		}
		for ; len(sent) > 0 && sent[0].at <= v.Now; sent = sent[1:] {
			for i, th := range replicas {
				if i != sent[0].from {
					th.Charge(v, sent[0].calls)
				}
			}
		}
	}
	return taken, refused
}

func TestTheRateIsOfAllReplicasTogether(t *testing.T) {
	for name, replicaOf := range map[string]func(*rand.Rand, time.Duration) int{
		"at one":      func(*rand.Rand, time.Duration) int { return 0 },
		"at all":      func(r *rand.Rand, _ time.Duration) int { return r.IntN(5) },
		"at each one": func(_ *rand.Rand, now time.Duration) int { return int(now/time.Second) % 5 },
	} {
		if _, refused := run(0.8*rate, replicaOf); refused > 0 {
			t.Errorf("%s: %d calls within the rate were refused", name, refused)
		}
		for _, times := range []float64{2, 100} {
			if taken, _ := run(times*rate, replicaOf); taken < 60*rate || taken > 63*rate {
				t.Errorf("%s: of %v times the rate, %d calls were taken in a minute", name, times, taken)
			}
		}
	}
}

func TestOldReportsAndOldLimitsLeaveLittleDebt(t *testing.T) {
	th, v := New(1<<20), viewOf(quota.Quota{User: "a", Rate: rate})
	flood := &wire.UserCalls{Users: []uint32{v.Auth.User("a").ID(), 99, 1}, Calls: []uint32{1<<32 - 1, 5}}
	th.Charge(v, flood)
	if _, _, refused := offer(th, v, "a", api.Op_OP_PUT, 1); refused != 1 {
		t.Error("a peer's calls did not count")
	}
	v.Now += maxDebt
	if _, _, refused := offer(th, v, "a", api.Op_OP_PUT, 1); refused != 0 {
		t.Error("the debt outlasts its limit")
	}
	th.Charge(v, flood)
	v.Quotas = quota.Users{"a": {User: "a", Rate: 2 * rate}}
	if passed, _, _ := offer(th, v, "a", api.Op_OP_PUT, 1); passed != 1 {
		t.Error("a new limit inherited a debt")
	}
	v.Quotas = nil
	if th.Report(v); len(th.schedules) != 0 {
		t.Error("a user without a quota is remembered")
	}
}

// B2365.
func TestAfterAPauseAUserMaySpendOnlyWhatItLeftUnused(t *testing.T) {
	const paused = 10
	for _, perSecond := range []int{rate * 9 / 10, 100 * rate} {
		th, v := New(1<<20), viewOf(quota.Quota{User: "a", Rate: rate})
		offer(th, v, "a", api.Op_OP_PUT, rate)
		v.Now += paused * time.Second
		elsewhere := min(perSecond, rate) * paused / 2
		for range elsewhere {
			th.Charge(v, &wire.UserCalls{Users: []uint32{v.Auth.User("a").ID()}, Calls: []uint32{1}})
		}
		held := perSecond * paused / 2
		if passed, _, _ := offer(th, v, "a", api.Op_OP_PUT, held); passed != min(held, rate*paused-elsewhere) {
			t.Errorf("at %d a second, %d of the %d calls that had waited passed", perSecond, passed, held)
		}
		for range 3 * burst / reportEvery {
			v.Now += reportEvery
			th.Report(v)
		}
		if passed, _, _ := offer(th, v, "a", api.Op_OP_PUT, 10*rate); passed != rate {
			t.Errorf("at %d a second, %d calls passed at once long after the pause", perSecond, passed)
		}
	}
}

func TestANewRateHasNoSavingsFromAnEarlierPause(t *testing.T) {
	th, v := New(1<<20), viewOf(quota.Quota{User: "a", Rate: rate})
	th.NoteSilence(v.Now-time.Minute, v.Now)
	if passed, _, _ := offer(th, v, "a", api.Op_OP_PUT, 10*rate); passed != rate {
		t.Errorf("%d calls passed at once", passed)
	}
}

// B2364.
func TestAClaimToBeAStepGetsNoMoreThanALockWould(t *testing.T) {
	key := []byte("l/7")
	get := func(r *pb.RangeRequest) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: r}}}
	}
	put := func(lease int64) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: key, Lease: lease}}}}
	}
	when := func(property pb.Compare_CompareResult) []*pb.Compare {
		return []*pb.Compare{{Key: key, Target: pb.Compare_MOD, Result: property}}
	}
	own := get(&pb.RangeRequest{Key: key})
	opening := &pb.TxnRequest{Compare: when(api.UnchangedSince), Success: own, Failure: own}
	for name, each := range map[string]struct {
		txn  *pb.TxnRequest
		step api.Step
		free int
	}{
		"a step that is vouched for": {opening, api.Step_STEP_PAID, 1000},
		"an opening read":            {opening, api.Step_STEP_CLAIMED, 0},
		"a join":                     {&pb.TxnRequest{Compare: when(api.Contending), Success: put(7), Failure: own}, api.Step_STEP_CLAIMED, 3},
		"a put with no lease":        {&pb.TxnRequest{Compare: when(api.Contending), Success: put(0), Failure: own}, api.Step_STEP_CLAIMED, 0},
		"a read of a value":          {&pb.TxnRequest{Success: own}, api.Step_STEP_CLAIMED, 0},
		"a waiter's look":            {&pb.TxnRequest{Success: get(&pb.RangeRequest{Key: key, KeysOnly: true})}, api.Step_STEP_CLAIMED, stepsPerCall * rate},
		"the same, unmarked":         {&pb.TxnRequest{Success: get(&pb.RangeRequest{Key: key, KeysOnly: true})}, api.Step_STEP_NONE, 0},
	} {
		th, v := New(1<<20), viewOf(quota.Quota{User: "a", Rate: rate})
		passes := func(txn *pb.TxnRequest, step api.Step, calls int) (passed int) {
			for range calls {
				c := callBy(v, "a", api.Op_OP_TXN)
				c.Step = step
				c.Command.Body, _ = proto.Marshal(txn)
				if kept, refusal := th.Take(v, c, store.Write, 100); !kept && refusal == nil {
					passed++
				}
			}
			return passed
		}
		passes(opening, api.Step_STEP_NONE, 3)
		offer(th, v, "a", api.Op_OP_PUT, 2*rate)
		if free := passes(each.txn, each.step, 1000); free != each.free {
			t.Errorf("%s: %d passed beyond the rate, want %d", name, free, each.free)
		}
	}
}
