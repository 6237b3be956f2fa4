package relay

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/routing"
)

// A passage is one write on its way through a relay with two voters. The test is the loop, and the clock.
type passage struct {
	*Relay
	t       *testing.T
	call    *call
	answers []service.Answer
}

func passWrite(t *testing.T) *passage { return passWriteAs(t, nil) }

func passWriteAs(t *testing.T, credential []byte) *passage {
	r, err := New(Config{Endpoints: []string{"a:1", "b:1"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	for _, twin := range r.voters[2:] { // The test dials nothing.
		r.removeVoter(twin)
	}
	r.voters = r.voters[:2]
	r.policy.Plan(0)
	for _, v := range r.voters {
		attach(r, v, &api.Notice{Serving: true, Leader: 1, AuthEnabled: credential != nil})
	}
	r.reroute()
	p := &passage{Relay: r, t: t}
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
	r.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_PUT, Body: body, Credential: credential}, Timeout: time.Second,
		Done: func(a service.Answer) { p.answers = append(p.answers, a) },
	})
	r.handle(nil)
	r.dispatch()
	p.call = r.calls[r.lastID]
	return p
}

func (p *passage) wait(d time.Duration) {
	p.now = p.now.Add(d)
	p.routeCalls(p.clock())
}

// holder returns a link that has a copy.
func (p *passage) holder() *link {
	p.t.Helper()
	i := slices.IndexFunc(p.voters, func(v *voter) bool { return p.call.route.Awaits(v.route) })
	if i < 0 || len(p.answers) > 0 {
		p.t.Fatalf("no copy is awaited, and the client was told %v", p.answers)
	}
	return p.voters[i].link
}

func (p *passage) reply(outcome api.Outcome, err error) {
	p.t.Helper()
	p.answered(p.holder(), &api.Answer{Id: p.call.id, Outcome: outcome, Failure: api.NewFailure(err)})
}

func (p *passage) expect(outcome service.Outcome, err error) {
	p.t.Helper()
	if len(p.answers) != 1 || p.answers[0].Outcome != outcome || !errors.Is(p.answers[0].Err, err) {
		p.t.Errorf("the client was told %v, want %v", p.answers, err)
	}
}

func TestAWriteThatRanIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, noRoom := range []error{api.ErrNoRoom, rpctypes.ErrGRPCRequestTooManyRequests} { // as it is worded, and was
			p := passWrite(t)
			p.reply(api.Outcome_OUTCOME_UNKNOWN, noRoom)
			p.wait(100 * time.Millisecond)
			p.reply(api.Outcome_OUTCOME_REFUSED, rpctypes.ErrGRPCRequestTooManyRequests)
			p.wait(100 * time.Millisecond)
			p.reply(api.Outcome_OUTCOME_FINAL, nil)
			if p.expect(service.Final, nil); p.lent.Latest() != 1 {
				t.Errorf("it had %d identities", p.lent.Latest())
			}

			p = passWrite(t)
			p.now = p.now.Add(time.Second)
			p.reply(api.Outcome_OUTCOME_UNKNOWN, noRoom)
			if len(p.answers) != 1 || p.answers[0].Outcome != service.Unknown || errors.Is(p.answers[0].Err, rpctypes.ErrGRPCRequestTooManyRequests) {
				t.Errorf("out of time, the client was told %v", p.answers)
			}
		}
	})
}

// B2077
func TestAWriteThatAnotherRelayLeftInDoubtIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inDoubt := rpctypes.ErrGRPCTimeoutDueToConnectionLost
		p := passWrite(t)
		p.reply(api.Outcome_OUTCOME_UNKNOWN, inDoubt)
		p.wait(100 * time.Millisecond)
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		if p.expect(service.Final, nil); p.lent.Latest() != 1 {
			t.Errorf("it had %d identities", p.lent.Latest())
		}

		p = passWrite(t) // Its time runs out.
		p.now = p.now.Add(time.Second)
		p.reply(api.Outcome_OUTCOME_UNKNOWN, inDoubt)
		p.expect(service.Unknown, inDoubt)

		p = passWrite(t) // A refusal of the second copy says nothing of the first.
		p.reply(api.Outcome_OUTCOME_UNKNOWN, inDoubt)
		p.wait(100 * time.Millisecond)
		p.reply(api.Outcome_OUTCOME_FINAL, rpctypes.ErrGRPCInvalidAuthToken)
		p.expect(service.Unknown, inDoubt)
	})
}

func TestAnExpiredTokenIsRefusedThoughOneVoterIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expired := new(service.Caller).Credential(nil, []byte(api.Token{}.String()))
		p := passWriteAs(t, expired)
		if p.wait(200 * time.Millisecond); p.call.route.Copies() != 2 {
			t.Fatalf("there are %d copies", p.call.route.Copies())
		}
		p.reply(api.Outcome_OUTCOME_FINAL, rpctypes.ErrGRPCInvalidAuthToken)
		if p.expect(service.Final, rpctypes.ErrGRPCInvalidAuthToken); p.lent.Latest() != 0 || p.room.Total() != 0 {
			t.Errorf("%d writes were sent, and %d bytes are held", p.lent.Latest(), p.room.Total())
		}

		p = passWriteAs(t, expired) // Authentication is off, which the relay has yet to hear.
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		p.handle(nil)
		p.dispatch()
		if p.call = p.calls[p.lastID]; p.call == nil || p.call.Command.Op != api.Op_OP_PUT {
			t.Fatal("the write was not sent")
		}
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		p.expect(service.Final, nil)
	})
}

func TestOneCopysErrorDoesNotSpeakForAnother(t *testing.T) {
	tooLarge := rpctypes.ErrGRPCRequestTooLarge
	for name, c := range map[string]struct {
		first, second error
		secondOutcome api.Outcome
		want          error
		wantOutcome   service.Outcome
	}{
		"a stub, then the result":    {first: api.ErrResultDropped},
		"forgotten, then the result": {first: api.ErrForgotten},
		"too large, then the result": {first: tooLarge},
		"too large for both":         {first: tooLarge, second: tooLarge, want: tooLarge},
		"a bad token for both":       {first: rpctypes.ErrGRPCInvalidAuthToken, second: rpctypes.ErrGRPCInvalidAuthToken, want: rpctypes.ErrGRPCInvalidAuthToken},
		"no user, then the result":   {first: rpctypes.ErrGRPCUserEmpty},
		"too large, then a stub":     {first: tooLarge, second: api.ErrResultDropped, want: api.ErrResultDropped},
		"a stub, then a timeout":     {api.ErrResultDropped, rpctypes.ErrGRPCTimeout, api.Outcome_OUTCOME_UNKNOWN, api.ErrResultDropped, service.Final},
		"too large, then a timeout":  {tooLarge, rpctypes.ErrGRPCTimeout, api.Outcome_OUTCOME_UNKNOWN, rpctypes.ErrGRPCTimeoutDueToConnectionLost, service.Unknown},

		// B2300
		"too many operations, then the result": {first: rpctypes.ErrGRPCTooManyOps},
		"a new refusal, then the result":       {first: errors.New("by a flag")},
		"a full disk, then a timeout": {
			rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCTimeout, api.Outcome_OUTCOME_UNKNOWN, rpctypes.ErrGRPCTimeoutDueToConnectionLost, service.Unknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := passWrite(t)
				p.wait(100 * time.Millisecond) // so that it is hedged
				p.reply(api.Outcome_OUTCOME_FINAL, c.first)
				p.wait(100 * time.Millisecond)
				p.reply(c.secondOutcome, c.second)
				p.expect(c.wantOutcome, c.want)
			})
		})
	}
}

// B2300
func TestTheLogsErrorEndsAWriteThatHasAnotherCopyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passWrite(t)
		p.wait(100 * time.Millisecond) // so that it is hedged
		p.answered(p.holder(), &api.Answer{Id: p.call.id, Failure: api.NewFailure(rpctypes.ErrGRPCNoSpace), Conclusive: true})
		if p.expect(service.Final, rpctypes.ErrGRPCNoSpace); !p.answers[0].Conclusive {
			t.Error("the relay's own client was not told that the error is conclusive")
		}
	})
}

func TestALentWriteThatIsForgottenBeforeItRanIsBornAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tooOld := func(p *passage) {
			p.answered(p.holder(), &api.Answer{Id: p.call.id, Failure: api.NewFailure(api.ErrForgotten), NotRun: true, Index: 500})
		}
		p := passWrite(t)
		tooOld(p)
		if p.holder(); p.call.Command.Born != 500 {
			t.Errorf("it was sent again with born %d", p.call.Command.Born)
		}
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		p.expect(service.Final, nil)

		p = passWrite(t)
		p.wait(100 * time.Millisecond) // so that it is hedged
		tooOld(p)
		p.reply(api.Outcome_OUTCOME_UNKNOWN, rpctypes.ErrGRPCTimeout)
		if p.expect(service.Final, api.ErrForgotten); p.answers[0].NotRun {
			t.Error("a copy may have run, but the client was told that none did")
		}
	})
}

// B2367. The certificate that a sidecar lends has come to name another user.
func TestALentWriteLeavesASessionThatIsAnotherUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passWrite(t)
		taken := p.call.Command.Session
		p.answered(p.holder(), &api.Answer{Id: p.call.id, Failure: api.NewFailure(api.ErrNotOwner), NotRun: true})
		if p.holder(); p.call.Command.Session == taken || p.sessionFor(nil) == taken {
			t.Error("this write, or the next, is in the same session")
		}
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		p.expect(service.Final, nil)
	})
}

func TestALoginOrAReadOnALostLinkIsRefusedAndNotInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, op := range []api.Op{api.Op_OP_AUTHENTICATE, api.Op_OP_AUTHORIZE, api.Op_OP_RANGE} {
			r := unlinked(t, []string{"a:1"}, 0)
			l := attach(r, r.voters[0], fit)
			r.reroute()
			p := &passage{Relay: r, t: t}
			r.Submit(&service.Call{Command: &api.Command{Op: op}, Done: func(a service.Answer) { p.answers = append(p.answers, a) }})
			r.handle(nil)
			r.dispatch()
			r.fail(l, errSilent)
			p.expect(service.Refused, api.ErrNotServing)
		}
	})
}

// The Go client gives a large transfer 100 ms to show that it moves. A copy sent sooner shares a narrow link with it.
func TestARelayDoesNotHedgeALargeWriteBeforeItsTransferCanHaveStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passWrite(t)
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1e6)})
		submit(p.Relay, 10, &api.Command{Op: api.Op_OP_PUT, Body: body})
		p.wait(90 * time.Millisecond)
		if p.calls[p.lastID].route.Copies() > 1 {
			t.Error("a second megabyte was sent after 90 ms")
		}
	})
}

// A narrowLink is a voter at the end of a link that carries a piece whenever the test says so.
type narrowLink struct {
	net.Conn
	turn chan struct{}
}

func (c narrowLink) Write(p []byte) (int, error) {
	for range slices.Chunk(p, routing.LargeBytes) {
		<-c.turn
	}
	return len(p), nil
}

func TestARelayHedgesALargeCallOnlyOnceItsTransferStops(t *testing.T) {
	for name, size := range map[string]int{"request": 1e6, "answer": 0} {
		synctest.Test(t, func(t *testing.T) {
			p := passWrite(t)
			p.reply(api.Outcome_OUTCOME_FINAL, nil)
			body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), Value: make([]byte, size)})
			submit(p.Relay, 10, &api.Command{Op: api.Op_OP_PUT, Body: body})
			p.call, p.answers = p.calls[p.lastID], nil
			l, conn := p.holder(), narrowLink{turn: make(chan struct{})}
			defer close(conn.turn)
			move := func() { l.arriving.Store(p.call.id); l.heard.Store(int64(p.clock())) }
			if size > 0 {
				go l.writeBatches(conn, net.Buffers{l.out})
				move = func() { conn.turn <- struct{}{}; synctest.Wait() }
			}
			for range 10 {
				move()
				p.wait(50 * time.Millisecond)
			}
			if p.call.route.Copies() != 1 {
				t.Errorf("it was hedged while its %s moved", name)
			}
			p.wait(l.meter.timeout())
			if p.wait(l.meter.timeout()); p.call.route.Copies() != 2 {
				t.Errorf("it was not hedged after its %s had stopped", name)
			}
		})
	}
}

type fakeRoom struct {
	reserved  int
	abandoned bool
}

func (r *fakeRoom) Reserve(bytes int) bool { r.reserved = bytes; return true }
func (r *fakeRoom) Abandoned() bool        { return r.abandoned }

// passDelete is passWrite for one that returns keys.
func passDelete(t *testing.T, room *fakeRoom) *passage {
	p := passWrite(t)
	body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: []byte("k"), PrevKv: true})
	p.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_DELETE_RANGE, Body: body}, Room: room,
		Done: func(a service.Answer) { p.answers = append(p.answers, a) },
	})
	p.handle(nil)
	p.dispatch()
	p.call = p.calls[p.lastID]
	return p
}

func TestAWriteWhoseClientHasLeftGetsNoMoreRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := new(fakeRoom)
		p := passDelete(t, room)
		room.abandoned = true
		p.answered(p.holder(), &api.Answer{Id: p.call.id, Outcome: api.Outcome_OUTCOME_UNKNOWN, Failure: api.NewFailure(api.ErrWantsRoom), ResultBytes: 200_000})
		if p.call.route.Copies() > 0 || len(p.answers) != 1 {
			t.Errorf("%d copies are out, and the answers are %v", p.call.route.Copies(), p.answers)
		}
	})
}

func TestARelaySetsAsideWhatAVoterAsksFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for asked, want := range map[uint32]struct{ reserved, limit int }{
			200_000:              {200_000, 200_000},
			store.DefaultMaxCost: {store.DefaultMaxCost, store.DefaultMaxCost},
		} {
			room := new(fakeRoom)
			p := passDelete(t, room)
			p.answered(p.holder(), &api.Answer{
				Id: p.call.id, Outcome: api.Outcome_OUTCOME_UNKNOWN, Failure: api.NewFailure(api.ErrWantsRoom), ResultBytes: asked,
			})
			if p.call.route.Copies() != 1 || room.reserved != want.reserved || int(p.request.ResultBytes) != want.limit {
				t.Errorf("asked for %d, it set aside %d and sent %v", asked, room.reserved, &p.request)
			}
		}
	})
}

func TestAVotersRefusalStillSaysThatItWasOnlyFull(t *testing.T) {
	if a := answerOf(&api.Answer{Outcome: api.Outcome_OUTCOME_REFUSED, Full: true}); !a.Full {
		t.Errorf("it became %+v", a)
	}
}
