package relay

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing"
)

func (l *link) count(wanted api.Kind) (frames int) {
	for rest := l.out; len(rest) > 0; {
		var kind api.Kind
		if kind, _, rest, _ = api.CutFrame(rest); kind == wanted {
			frames++
		}
	}
	return frames
}

// hedgeAndOffer has a call hedged before there is any sign of its answer, which both voters then offer.
func hedgeAndOffer(t *testing.T, p *passage) (first, second *link) {
	if p.wait(50 * time.Millisecond); p.call.route.Copies() != 2 {
		t.Fatal("it was not hedged")
	}
	for _, v := range p.voters {
		var request api.Request
		for rest := v.link.out; request.Id != p.call.id; {
			var message []byte
			_, message, rest, _ = api.CutFrame(rest)
			request.UnmarshalVTUnsafe(message)
		}
		if request.OfferBytes != routing.LargeBytes {
			t.Fatalf("a link that has not been measured was sent %v", &request)
		}
		p.answered(v.link, &api.Answer{Id: p.call.id, Outcome: api.Outcome_OUTCOME_OFFERED})
	}
	return p.voters[0].link, p.voters[1].link
}

func TestALargeAnswerCrossesARelaysLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkAnswerCrossesOnce(t, passDelete(t, new(fakeRoom)))
	})
}

func TestALargeAnswerToAReadCrossesARelaysLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passWrite(t)
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("k")})
		p.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_RANGE, Body: body}, Done: func(a service.Answer) { p.answers = append(p.answers, a) }})
		p.handle(nil)
		p.dispatch()
		p.call, p.answers = p.calls[p.lastID], nil
		checkAnswerCrossesOnce(t, p)
	})
}

func checkAnswerCrossesOnce(t *testing.T, p *passage) {
	first, second := hedgeAndOffer(t, p)
	for i := range uint64(10) {
		first.arriving.Store(p.call.id + 1 - i/5) // Another call's answer is ahead of its own.
		first.heard.Store(int64(p.clock()))
		p.wait(50 * time.Millisecond)
	}
	p.answered(first, &api.Answer{Id: p.call.id})
	p.expect(service.Final, nil)
	if first.count(api.Kind_KIND_TAKE) != 1 || second.count(api.Kind_KIND_TAKE) != 0 || second.count(api.Kind_KIND_FORGO) != 1 {
		t.Error("it did not take the first offer, and forgo the second")
	}
	if p.answered(second, &api.Answer{Id: p.call.id, Outcome: api.Outcome_OUTCOME_OFFERED}); second.count(api.Kind_KIND_FORGO) != 2 {
		t.Error("an offer that came after the answer was left open")
	}
}

func TestAnotherOfferIsTakenIfTheFirstFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, fail := range map[string]func(*passage, *link){
			"nothing comes":  func(p *passage, l *link) { p.wait(l.meter.timeout()) },
			"it has no room": func(p *passage, _ *link) { p.reply(api.Outcome_OUTCOME_UNKNOWN, api.ErrNoRoom) },
			"it is slow": func(p *passage, l *link) {
				l.notice = slow
				p.voters[1].link.notice.Slow = slow.Slow
				p.reportNotice(l)
				p.reroute()
			},
		} {
			p := passDelete(t, new(fakeRoom))
			first, second := hedgeAndOffer(t, p)
			if fail(p, first); second.count(api.Kind_KIND_TAKE) != 1 {
				t.Errorf("%s, and the other was not taken", name)
			}
			p.answered(second, &api.Answer{Id: p.call.id})
			p.expect(service.Final, nil)
		}
	})
}

func TestOnlyWhatALinkIsSlowToCarryIsOffered(t *testing.T) {
	var m meter
	for _, took := range []time.Duration{time.Millisecond, time.Second, time.Millisecond} {
		m.carried(1e6, took)
		if offered := m.promptBytes() < 1e6; offered != (took == time.Second) {
			t.Errorf("after a megabyte in %v, up to %d bytes come at once", took, m.promptBytes())
		}
	}
}
