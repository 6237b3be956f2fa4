package store

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

func ops(requests ...proto.Message) (list []*pb.RequestOp) {
	for _, request := range requests {
		op := new(pb.RequestOp)
		switch r := request.(type) {
		case *pb.RangeRequest:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: r}
		case *pb.PutRequest:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: r}
		case *pb.DeleteRangeRequest:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}
		case *pb.TxnRequest:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: r}
		}
		list = append(list, op)
	}
	return list
}

func txnOf(requests ...proto.Message) *pb.TxnRequest {
	return &pb.TxnRequest{Success: ops(requests...)}
}

func TestCheck(t *testing.T) {
	k := []byte("k")
	get, put := &pb.RangeRequest{Key: k}, putOf(k, 1)
	stale := &pb.RangeRequest{Key: k, Serializable: true}
	gets := func(n int) []proto.Message { return slices.Repeat([]proto.Message{get}, n) }
	for name, c := range map[string]struct {
		command *api.Command
		kind    Kind
		err     error
	}{
		"get":               {command(get), Read, nil},
		"stale get":         {command(&pb.RangeRequest{Key: k, Serializable: true}), StaleRead, nil},
		"128 gets":          {command(txnOf(gets(128)...)), Read, nil},
		"empty txn":         {command(txnOf()), Read, nil},
		"only a compare":    {command(&pb.TxnRequest{Compare: []*pb.Compare{{Key: k}}}), Read, nil},
		"stale txn":         {command(txnOf(stale)), StaleRead, nil},
		"partly stale txn":  {command(&pb.TxnRequest{Success: ops(stale), Failure: ops(get)}), Read, nil},
		"nested stale get":  {command(txnOf(txnOf(stale))), Write, nil},
		"time to live":      {command(&pb.LeaseTimeToLiveRequest{ID: 1}), Read, nil},
		"nested get":        {command(txnOf(txnOf(get))), Write, nil},
		"either put":        {command(txnOf(&pb.TxnRequest{Success: ops(put), Failure: ops(put)})), Write, nil},
		"leases":            {command(&pb.LeaseLeasesRequest{}), Read, nil},
		"renew":             {command(&pb.LeaseKeepAliveRequest{ID: 1}), Write, nil},
		"no key":            {command: command(&pb.PutRequest{}), err: rpctypes.ErrGRPCEmptyKey},
		"no compared key":   {command: command(&pb.TxnRequest{Compare: []*pb.Compare{{}}}), err: rpctypes.ErrGRPCEmptyKey},
		"ignored value":     {command: command(&pb.PutRequest{Key: k, Value: k, IgnoreValue: true}), err: rpctypes.ErrGRPCValueProvided},
		"ignored lease":     {command: command(&pb.PutRequest{Key: k, Lease: 1, IgnoreLease: true}), err: rpctypes.ErrGRPCLeaseProvided},
		"bad sort":          {command: command(&pb.RangeRequest{Key: k, SortTarget: 5}), err: rpctypes.ErrGRPCInvalidSortOption},
		"empty op":          {command: command(txnOf(nil)), err: rpctypes.ErrGRPCKeyNotFound},
		"129 gets":          {command: command(txnOf(gets(129)...)), err: rpctypes.ErrGRPCTooManyOps},
		"128 nested gets":   {command: command(txnOf(txnOf(gets(128)...))), err: rpctypes.ErrGRPCTooManyOps},
		"two puts":          {command: command(txnOf(put, put)), err: rpctypes.ErrGRPCDuplicateKey},
		"nested second put": {command: command(txnOf(put, txnOf(put))), err: rpctypes.ErrGRPCDuplicateKey},
		"put and delete":    {command: command(txnOf(put, &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z")})), err: rpctypes.ErrGRPCDuplicateKey},
		"too large":         {command: command(putOf(k, service.DefaultRequestBytes)), err: rpctypes.ErrGRPCRequestTooLarge},
		"cut short":         {command: &api.Command{Op: api.Op_OP_PUT, Body: command(put).Body[:5]}, err: request.ErrMalformed},
		"unknown":           {command: &api.Command{Op: 99}, err: request.ErrUnknownOp},
	} {
		if kind, err := Check(c.command.Op, c.command.Body); err != c.err || err == nil && kind != c.kind {
			t.Errorf("%s: got %v, %v; want %v, %v", name, kind, err, c.kind, c.err)
		}
	}
}

func TestQuota(t *testing.T) {
	s := newStore(t)
	setLimits(s, 0, 100)
	a, b := []byte("a"), []byte("b")
	for i, step := range []struct {
		request proto.Message
		err     error
	}{
		{putOf(a, 99), nil},
		{putOf(a, 100), rpctypes.ErrGRPCNoSpace},
		{txnOf(putOf(b, 0)), rpctypes.ErrGRPCNoSpace},
		{&pb.LeaseGrantRequest{TTL: 5}, rpctypes.ErrGRPCNoSpace},
		{putOf(a, 99), nil},
		{&pb.DeleteRangeRequest{Key: a}, nil},
		{txnOf(putOf(a, 60), putOf(b, 60)), rpctypes.ErrGRPCNoSpace},
		{putOf(b, 60), nil},
	} {
		if _, err := run(t, s, step.request); err != step.err {
			t.Errorf("step %d: got %v, want %v", i, err, step.err)
		}
	}
}

func TestAWriteWithAHugeResponseStillTakesEffect(t *testing.T) {
	s := newStore(t)
	fill(s, 260, 1<<20)
	if _, err := run(t, s, txnOf(everything(), putOf([]byte("k"), 1))); err != api.ErrResultDropped || s.Revision() != 262 {
		t.Errorf("got %v at revision %d", err, s.Revision())
	}
}

func TestTicks(t *testing.T) {
	for rules, after := range map[uint32]int64{2: 600, 3: 10_100} {
		s := newStore(t)
		for _, step := range []struct{ from, elapsed, want int64 }{{0, 100, 100}, {0, 100, 100}, {100, 90_000, after}, {after, -5, after}, {700, 5, after}} {
			s.Apply(s.index+1, 1, &wire.Entry{Rules: rules, Tick: &wire.Tick{FromMs: step.from, ElapsedMs: step.elapsed}}, nil)
			if s.Clock() != step.want {
				t.Errorf("in edition %d, after %+v the clock is %d", rules, step, s.Clock())
			}
		}
	}
}

func TestMassExpiryIsSpreadOverTicks(t *testing.T) {
	s := newStore(t)
	for range lease.ExpiriesPerTick + 10 {
		if id := must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{TTL: 1}).ID; id <= 0 {
			t.Fatalf("granted ID %d", id)
		}
	}
	if _, err := run(t, s, &pb.LeaseGrantRequest{TTL: maxLeaseSeconds + 1}); err != rpctypes.ErrGRPCLeaseTTLTooLarge {
		t.Errorf("an endless lease gave %v", err)
	}
	for _, step := range []struct {
		millis  int64
		leases  int
		overdue bool
	}{{2999, lease.ExpiriesPerTick + 10, false}, {1, 10, true}, {1, 0, false}} {
		elapse(s, step.millis)
		listed := must[*pb.LeaseLeasesResponse](t, s, &pb.LeaseLeasesRequest{}).Leases
		if s.Leases() != step.leases || len(listed) != step.leases || s.OverdueAfter(0) != step.overdue {
			t.Errorf("at %d ms: %d leases, overdue %v", s.Clock(), s.Leases(), s.OverdueAfter(0))
		}
	}
}

func TestLateRenewalsPutOffExpiryWithinABound(t *testing.T) {
	s := newStore(t)
	for id := range int64(2) {
		must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{ID: id + 1, TTL: 2})
	}
	tickUntil := func(clock int64) {
		for s.Clock() < clock {
			s.tick(&wire.Tick{ElapsedMs: 1, RenewalWaitMs: 1 << 40})
		}
	}
	tickUntil(2000 + lease.SlackMillis + lease.LongestLagMillis - 1)
	if ttl := must[*pb.LeaseKeepAliveResponse](t, s, &pb.LeaseKeepAliveRequest{ID: 1}).TTL; ttl != 2 || s.Leases() != 2 {
		t.Errorf("a late renewal got a TTL of %d, and there are %d leases", ttl, s.Leases())
	}
	tickUntil(s.Clock() + 1)
	if s.Leases() != 1 {
		t.Errorf("%d leases outlasted the bound", s.Leases())
	}
}

func TestExpiryCountsKeysToo(t *testing.T) {
	s := newStore(t)
	for id := range 3 {
		granted := must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{TTL: 2}).ID
		for i := range lease.ExpiriesPerTick/2 + 1 {
			must[proto.Message](t, s, &pb.PutRequest{Key: keyName(3*i + id), Lease: granted})
		}
	}
	if elapse(s, 3000); s.Leases() != 1 || !s.OverdueAfter(0) {
		t.Errorf("one tick left %d leases, overdue %v", s.Leases(), s.OverdueAfter(0))
	}
}

// A holder may rely on the answer. Two ticks that are applied after it can be for time before it:
// one that was not yet committed, and the next, which counts from when that one was proposed.
func TestALeaseLastsAsLongAsTimeToLiveSays(t *testing.T) {
	const ttl = 3
	for age := int64(0); age <= ttl*1000; age += 50 {
		s := newStore(t)
		id := must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{TTL: ttl}).ID
		elapse(s, age)
		said := must[*pb.LeaseTimeToLiveResponse](t, s, &pb.LeaseTimeToLiveRequest{ID: id}).TTL
		if (said+1)*1000 <= ttl*1000-age {
			t.Errorf("after %d ms of %d s it says %d s, which is less than rounding explains", age, ttl, said)
		}
		if elapse(s, 2*lease.UsualTickMillis+said*1000-1); s.Leases() != 1 {
			t.Errorf("after %d ms of %d s it says %d s, but may end sooner", age, ttl, said)
		}
	}
}

// send applies a command under an identity, and reports whether it changed the keys.
func send(s *Store, c *api.Command, session, sequence, lowest, born uint64) (_ Result, ran bool) {
	before := s.Revision()
	c.Session, c.Sequence, c.LowestUnanswered, c.Born = session, sequence, lowest, born
	return apply(s, entryOf(c)), s.Revision() != before
}

func TestACommandRunsOnce(t *testing.T) {
	s, put := newStore(t), command(putOf([]byte("k"), 1))
	leased := command(&pb.PutRequest{Key: []byte("k"), Lease: 5})
	second, _ := send(s, put, 7, 2, 1, 0)
	send(s, leased, 7, 3, 1, 0)
	if _, ran := send(s, put, 7, 1, 1, 0); !ran {
		t.Error("a command that was overtaken did not run")
	}
	must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 5, TTL: 1000})

	restored := newStore(t)
	transfer(t, s, restored, nil, 0)
	for _, s := range []*Store{s, restored} {
		if got, ran := send(s, put, 7, 2, 2, 0); ran || !bytes.Equal(got.Body, second.Body) {
			t.Errorf("a copy gave %v, ran %v", got, ran)
		}
		if got, _ := send(s, leased, 7, 3, 1, 0); got.Err != rpctypes.ErrGRPCLeaseNotFound {
			t.Errorf("a copy of a failure gave %v", got)
		}
		if got, ran := send(s, put, 7, 1, 1, 0); ran || got.Err != api.ErrForgotten {
			t.Errorf("a copy of an acknowledged command gave %v", got)
		}
		if got, ran := send(s, put, 7, 4, 1, 1000); ran || got.Err != api.ErrForgotten {
			t.Errorf("a command from the future gave %v", got)
		}
	}
}

func TestForgottenSessionsStayRefused(t *testing.T) {
	put, renew := command(putOf([]byte("k"), 1)), command(&pb.LeaseKeepAliveRequest{ID: 1})
	for name, forget := range map[string]func(s *Store, keepAlive func()){
		"idle": func(s *Store, keepAlive func()) {
			elapse(s, session.IdleMillis-1)
			keepAlive()
			elapse(s, 1)
		},
		"crowded out": func(s *Store, keepAlive func()) {
			keepAlive()
			for id := range uint64(session.MaxSessions - 1) {
				send(s, renew, 100+id, 1, 1, 1)
			}
		},
	} {
		s := newStore(t)
		send(s, put, 8, 1, 1, 0)
		send(s, put, 7, 1, 1, 1)
		forget(s, func() { send(s, put, 8, 2, 1, 0) })
		for i, step := range []struct {
			session, sequence, born uint64
			runs                    bool
		}{{8, 3, 0, true}, {7, 1, 1, false}, {7, 2, 2, true}, {7, 1, 1, false}} {
			if got, ran := send(s, put, step.session, step.sequence, 1, step.born); ran != step.runs || !ran && got.Err != api.ErrForgotten {
				t.Errorf("%s, step %d: ran %v, %v", name, i, ran, got.Err)
			}
		}
	}
}

func TestKeptResultsAreBounded(t *testing.T) {
	s := newStore(t)
	fill(s, 3, 1<<20)
	touch := putOf([]byte("k"), 1)
	huge, large := command(txnOf(touch, everything())), command(txnOf(touch, &pb.RangeRequest{Key: keyName(0)}))
	if got, _ := send(s, huge, 7, 1, 1, 0); len(got.Body) < 3<<20 {
		t.Errorf("the first run gave %d bytes, %v", len(got.Body), got.Err)
	}
	if got, ran := send(s, huge, 7, 1, 1, 0); ran || got.Err != api.ErrResultDropped {
		t.Errorf("a copy of a huge result gave %v", got.Err)
	}
	for sequence := range uint64(70) {
		send(s, large, 7, 2+sequence, 1, 0)
	}
	restored := newStore(t)
	transfer(t, s, restored, nil, 0)
	for sequence, want := range map[uint64]error{2: api.ErrResultDropped, 71: nil} {
		if got, ran := send(restored, large, 7, sequence, 1, 0); ran || got.Err != want {
			t.Errorf("a copy of %d gave %v, ran %v", sequence, got.Err, ran)
		}
	}

	renew := command(&pb.LeaseKeepAliveRequest{ID: 1})
	for sequence := range uint64(session.MaxResultsPerSession) {
		send(s, renew, 7, 100+sequence, 1, 0)
	}
	if got, ran := send(s, large, 7, 71, 1, 0); ran || got.Err != api.ErrForgotten || s.sessions.Results() > session.MaxResultsPerSession {
		t.Errorf("a session that never acknowledges gave %v", got.Err)
	}
}
