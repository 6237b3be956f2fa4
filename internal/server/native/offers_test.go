package native

import (
	"testing"
	"testing/synctest"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestALargeAnswerIsOfferedAndThenSentOrForgone(t *testing.T) {
	const limit = 10_000
	simulate(t, func(r rig) {
		p := r.connect()
		for i, test := range []struct {
			limit, size, got int
			reply            api.Kind // to an offer
		}{
			{limit: limit, size: limit, got: limit},
			{limit: 0, size: limit + 1, got: limit + 1},
			{limit: limit, size: limit + 1, got: limit + 1, reply: api.Kind_KIND_TAKE},
			{limit: limit, size: limit + 1, got: 0, reply: api.Kind_KIND_FORGO},
		} {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 9, OfferBytes: uint32(test.limit)}))
			r.calls[i].Done(service.Answer{Body: make([]byte, test.size)})
			if test.reply != 0 {
				if a := p.answer(); a.Outcome != api.Outcome_OUTCOME_OFFERED || len(a.Body) > 0 {
					r.Fatalf("%+v: got %d bytes, and %v", test, len(a.Body), a.Outcome)
				}
				p.write(api.AppendFrame(nil, test.reply, &api.Request{Id: 9}))
			}
			if a := p.answer(); len(a.Body) != test.got || (a.Outcome == api.Outcome_OUTCOME_UNKNOWN) != (test.got == 0) {
				r.Errorf("%+v: got %d bytes, and %v", test, len(a.Body), a.Outcome)
			}
		}
	})
}

func TestOffersThatNobodyTakesAreBounded(t *testing.T) {
	simulate(t, func(r rig) {
		p, body := r.connect(), make([]byte, 1<<20)
		for i := range 2 * offeredBytes / len(body) {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: uint64(i), OfferBytes: 1}))
			r.calls[i].Done(service.Answer{Body: body})
			p.answer()
		}
		if held := r.server.offerRoom.Total(); held == 0 || held > offeredBytes {
			r.Errorf("it holds %d bytes", held)
		}
		p.conn.Close()
		if synctest.Wait(); r.server.offerRoom.Total() != 0 {
			r.Error("they outlast their connection")
		}
	})
}
