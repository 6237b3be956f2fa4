package relay

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing"
)

func TestASideLinkThatABalancerLedToAMemberInTroubleIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			notice        *api.Notice
			refuses, left bool
		}{
			"healthy":  {notice: &api.Notice{MemberId: 5, Serving: true, Leader: 1}},
			"stopping": {notice: &api.Notice{MemberId: 5, Serving: true, Leader: 1}, refuses: true, left: true},
			"removed":  {notice: unusable, left: true},
			"cut off":  {notice: cutOff, left: true},
			"slow":     {notice: slow, left: true},
		} {
			r := unlinked(t, []string{"a:1"}, 0)
			l := attach(r, r.voters[0], &api.Notice{MemberId: 8, Serving: true, Leader: 1})
			side := &link{voter: l.voter, main: l, cancel: func() {}}
			l.side = side
			r.reroute()
			var answers []service.Answer
			body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
			r.Submit(&service.Call{
				Command: &api.Command{Op: api.Op_OP_RANGE, Body: body}, Timeout: time.Minute,
				Done: func(a service.Answer) { answers = append(answers, a) },
			})
			r.handle(nil)
			r.dispatch()
			l.out = nil
			hear := func(on *link, kind api.Kind, m proto.Message) {
				message, _ := proto.Marshal(m)
				r.receive(on, kind, message)
			}

			hear(side, api.Kind_KIND_NOTICE, c.notice)
			if c.refuses {
				hear(side, api.Kind_KIND_ANSWER, &api.Answer{Id: r.lastID, Outcome: api.Outcome_OUTCOME_REFUSED, Failure: api.NewFailure(api.ErrNotServing)})
			}
			if resent := len(l.out) > 0; side.closed != c.left || resent != c.left || !r.suitable(l) || !l.notice.Serving {
				t.Errorf("%s: side link closed %t, read sent again %t, main link usable %t", name, side.closed, resent, r.suitable(l))
			}
			carrier := side
			if c.left {
				carrier = l
			}
			hear(carrier, api.Kind_KIND_ANSWER, &api.Answer{Id: r.lastID, Outcome: api.Outcome_OUTCOME_FINAL})
			if len(answers) != 1 || answers[0].Err != nil || len(l.bookings) != 0 {
				t.Errorf("%s: the client was told %v, and %d copies are booked", name, answers, len(l.bookings))
			}
		}
	})
}

func TestASideLinkThatFailsTakesItsMainLinkOnlyIfBothLedToOneMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			notice *api.Notice
			kept   bool
		}{
			"another member":  {&api.Notice{MemberId: 5, Serving: true, Leader: 1}, true},
			"never heard":     {nil, true},
			"the same member": {&api.Notice{MemberId: 8, Serving: true, Leader: 1}, false},
		} {
			for _, silent := range []bool{true, false} {
				r := unlinked(t, []string{"a:1"}, 0)
				l := attach(r, r.voters[0], &api.Notice{MemberId: 8, Serving: true, Leader: 1})
				side := &link{voter: l.voter, main: l, notice: c.notice, cancel: func() {}}
				l.side = side
				r.reroute()
				body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
				r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_RANGE, Body: body}, Timeout: time.Minute, Done: func(service.Answer) {}})
				r.handle(nil)
				r.dispatch()
				l.out = nil

				if silent {
					side.heard.Store(int64(r.clock() - 2*routing.SilentAfter))
					r.tendSideLinks()
				} else {
					r.fail(side, io.EOF)
				}
				r.dispatch()
				if resent := len(l.out) > 0; !side.closed || r.suitable(l) != c.kept || resent != c.kept {
					t.Errorf("%s, silent %t: side link closed %t, main link usable %t, read sent again on it %t", name, silent, side.closed, r.suitable(l), resent)
				}
			}
		}
	})
}

func TestARangeReadDoesNotWaitForASideLinkThatHasFailedBefore(t *testing.T) {
	r := unlinked(t, []string{"a:1"}, 0)
	l := attach(r, r.voters[0], &api.Notice{MemberId: 8, Serving: true, Leader: 1})
	l.side = &link{voter: l.voter, main: l, cancel: func() {}}
	r.fail(l.side, io.EOF)
	l.side = &link{voter: l.voter, main: l, cancel: func() {}} // dialled again, and not yet heard
	if l.closed || r.sideOf(l) != l {
		t.Error("it waits for a connection that may never be made")
	}
	if err := r.sideNoticed(l.side, l.notice); err != nil || r.sideOf(l) == l {
		t.Errorf("it does not use one that has been made (%v)", err)
	}
}

func TestARangeReadWaitsForTheFirstSideLinkOnlyAsLongAsTheLinkWarrants(t *testing.T) {
	for roundTrip, waits := range map[time.Duration]bool{time.Millisecond: false, 100 * time.Millisecond: true} {
		r := unlinked(t, []string{"a:1"}, 0)
		l := attach(r, r.voters[0], fit)
		l.meter.timed(roundTrip)
		l.side = &link{voter: l.voter, main: l, cancel: func() {}}
		r.now = r.now.Add(500 * time.Millisecond)
		if r.tendSideLinks(); l.closed || (r.sideOf(l) != l) != waits {
			t.Errorf("with a round trip of %v, waiting after half a second is not %t", roundTrip, waits)
		}
	}
}
