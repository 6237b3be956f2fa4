package replica_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

type resultRoom struct {
	free, reserved int
	abandoned      bool
}

func (r *resultRoom) Abandoned() bool { return r.abandoned }

func (r *resultRoom) Reserve(bytes int) bool {
	if r.reserved = 0; bytes <= r.free {
		r.reserved = bytes
	}
	return r.reserved == bytes
}

func TestAWriteDoesNotRunUntilItsResultHasRoom(t *testing.T) {
	const valueBytes = 1 << 20
	s := newScript(t)
	s.limits.MaxCost = store.DefaultMaxCost
	s.play(t, "cluster size=3")
	write := func(client uint64, room *resultRoom, op api.Op, request proto.Message) (answered func() bool) {
		body, _ := proto.Marshal(request)
		n, done := s.node("r2"), false
		n.replica.Submit(&service.Call{Command: &api.Command{Op: op, Body: body}, Client: client, Room: room, Done: func(a service.Answer) {
			if done = true; a.Err != nil || len(a.Body) > room.reserved+valueBytes/2 {
				t.Errorf("with room for %d bytes, a write got %d and %v", room.reserved, len(a.Body), a.Err)
			}
		}}, store.Write, n.now)
		return func() bool { return done }
	}
	for i := range 5 {
		s.waitFor("a put", write(1, &resultRoom{free: store.DefaultMaxCost}, api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, i), Value: make([]byte, valueBytes)}))
	}
	room := &resultRoom{free: 2 * valueBytes}
	large := write(1, room, api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("0"), RangeEnd: []byte("4"), PrevKv: true})
	if s.runUntil(time.Second, large) || room.reserved > 0 {
		t.Fatalf("a write without room has run, or keeps %d bytes", room.reserved)
	}
	s.waitFor("another client's write, with room for one value",
		write(2, &resultRoom{free: 2 * valueBytes}, api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("4"), PrevKv: true}))
	room.free = store.DefaultMaxCost
	s.waitFor("the write that has room now", large)
}

func TestAFullDoorSaysThatItIsNotOverloaded(t *testing.T) {
	s := newScript(t)
	s.limits.FrontendBytes = 64 << 10
	s.play(t, "cluster size=3")
	var refusal service.Answer
	for range 10 {
		s.submitAs("", 0, api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 20_000)}, func(a service.Answer) {
			if a.Outcome == service.Refused {
				refusal = a
			}
		})
	}
	if !refusal.Full {
		t.Errorf("the refusal is %+v", refusal)
	}
}

func TestAWriteGetsNoTurnJustBeforeItTimesOut(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3")
	s.asRoot(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1<<20)})
	body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: []byte("k"), PrevKv: true})
	n, room, answer := s.node("r2"), new(resultRoom), new(service.Answer)
	before := n.store.Revision()
	n.replica.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_DELETE_RANGE, Body: body}, Timeout: time.Second, Room: room, Done: func(a service.Answer) { *answer = a },
	}, store.Write, n.now)
	never := func() bool { return false }
	s.runUntil(950*time.Millisecond, never)
	room.free = store.DefaultMaxCost
	if s.runUntil(time.Second, never); answer.Err == nil || n.store.Revision() != before {
		t.Errorf("it got %v, and made %d revisions", answer.Err, n.store.Revision()-before)
	}
}

func TestAnAbandonedCopyOfAWriteGetsNoTurn(t *testing.T) {
	for _, via := range []string{"r2", "r3"} {
		s := newScript(t)
		s.limits.MaxCost = store.DefaultMaxCost
		s.play(t, "cluster size=3")
		for i := range 3 {
			s.asRoot(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, i), Value: make([]byte, 1<<20)})
		}
		body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: []byte("0"), RangeEnd: []byte("9"), PrevKv: true})
		before, done := s.node("r2").store.Revision(), false
		submit := func(name string, room *resultRoom) {
			n, command := s.node(name), &api.Command{Op: api.Op_OP_DELETE_RANGE, Body: body, Session: 7, Sequence: 1, Born: 1}
			n.replica.Submit(&service.Call{Command: command, Room: room, Done: func(a service.Answer) {
				if done = !room.abandoned; done && (a.Err != nil || len(a.Body) > room.reserved) {
					t.Errorf("at %s, with room for %d bytes, the retry got %d and %v", name, room.reserved, len(a.Body), a.Err)
				}
			}}, store.Write, n.now)
		}
		retry := new(resultRoom)
		submit("r2", &resultRoom{free: store.DefaultMaxCost, abandoned: true})
		submit(via, retry)
		if s.runUntil(time.Second, func() bool { return done }); s.node("r2").store.Revision() != before {
			t.Fatalf("it ran while its retry at %s had no room", via)
		}
		retry.free = store.DefaultMaxCost
		s.waitFor("the retry", func() bool { return done })
	}
}

func TestAWriteThatIsNotCostlyWaitsForRoomToo(t *testing.T) {
	for name, c := range map[string]struct{ padding, value, tooLittle, enough int }{
		"a small one":                 {0, 10_000, 5000, 20_000},
		"one within its free cost":    {300_000, 1 << 20, 1 << 19, 2 << 20},
		"one value and its free cost": {100_000, 900_000, 1600 << 10, store.DefaultMaxCost},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.limits.MaxCost = store.DefaultMaxCost
			s.play(t, "cluster size=3")
			s.asRoot(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, c.value)})
			get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
			txn := &pb.TxnRequest{
				Success: []*pb.RequestOp{get, {Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("x")}}}},
				Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("x"), Value: make([]byte, c.padding)}}}},
			}
			if c.value < c.tooLittle {
				txn.Success = append(txn.Success, get)
			}
			body, _ := proto.Marshal(txn)
			n, room, done := s.node("r2"), &resultRoom{free: c.tooLittle}, false
			n.replica.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_TXN, Body: body}, Room: room, Done: func(a service.Answer) {
				if done = true; a.Err != nil || len(a.Body) > room.reserved {
					t.Fatalf("with room for %d bytes, it got %d and %v", room.reserved, len(a.Body), a.Err)
				}
			}}, store.Write, n.now)
			s.runUntil(time.Second, func() bool { return done })
			room.free = c.enough
			s.waitFor("the write that has room now", func() bool { return done })
		})
	}
}

// A connection has room for only a few of the largest results, and each holds it for a round of consensus.
func TestABurstOfMiddlingResultsTakesLittleRoomForEach(t *testing.T) {
	const writes, valueBytes = 50, 50_000
	s := newScript(t)
	s.limits.MaxCost = store.DefaultMaxCost
	s.play(t, "cluster size=3")
	for i := range writes {
		s.asRoot(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, i), Value: make([]byte, valueBytes)})
	}
	var excess error
	n, done := s.node("r2"), 0
	for i := range writes {
		body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: fmt.Append(nil, i), PrevKv: true})
		room := &resultRoom{free: store.DefaultMaxCost}
		n.replica.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_DELETE_RANGE, Body: body}, Room: room, Done: func(a service.Answer) {
			if done++; a.Err != nil {
				t.Error(a.Err)
			}
			if room.reserved > store.OrdinaryAllowance {
				excess = fmt.Errorf("a result of %d bytes held room for %d", len(a.Body), room.reserved)
			}
		}}, store.Write, n.now)
	}
	s.waitFor("the deletes", func() bool { return done == writes })
	if excess != nil {
		t.Error(excess)
	}
}
