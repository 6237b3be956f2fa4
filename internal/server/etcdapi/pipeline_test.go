package etcdapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAStreamOfRenewalsIsReadWhileNoneIsAnswered(t *testing.T) {
	const sent, lone = 20_000, 1001 // which is never the first of a call
	f := start(t)
	stream, _ := pb.NewLeaseClient(f.dial(t)).LeaseKeepAlive(t.Context())
	go func() {
		for id := range int64(sent) {
			stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
		}
	}()
	var calls []*service.Call
	for read := 0; read < sent-api.MaxRenewed; {
		select {
		case c := <-f.calls:
			calls, read = append(calls, c), read+len(service.AppendRenewed(nil, c.Command.Body))
		case <-time.After(20 * time.Second):
			t.Fatalf("only %d renewals were read", read)
		}
	}
	if len(calls) > sent/50 {
		t.Errorf("they took %d calls", len(calls))
	}
	answer := func(c *service.Call) {
		leases := service.AppendRenewed(nil, c.Command.Body)
		ttls := slices.Clone(leases)
		if i := slices.Index(leases, lone); i > 0 {
			ttls[i] = api.RenewAlone
		}
		c.Done(service.Answer{Body: service.RenewalResponse(9, leases[0], ttls)})
	}
	go func() {
		for _, c := range calls {
			answer(c)
		}
		for {
			select {
			case c := <-f.calls:
				answer(c)
			case <-t.Context().Done():
				return
			}
		}
	}()
	for id := range int64(sent) {
		resp, err := stream.Recv()
		if err != nil || resp.ID != id || resp.TTL != id || resp.Header.Revision != 9 || len(resp.ProtoReflect().GetUnknown()) > 0 {
			t.Fatalf("response %d is %v, %v", id, resp, err)
		}
	}
}

func TestRepetitionsOfAnUnansweredRenewalAddLittleLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answers []func()
		p := pipeline{post: func(func()) {}, submit: func(c *api.Command, done func(service.Answer)) {
			leases := service.AppendRenewed(nil, c.Body)
			answers = append(answers, func() { done(service.Answer{Body: service.RenewalResponse(9, leases[0], leases)}) })
		}}
		const sent = 12
		for range sent {
			p.add(7)
			p.flush()
			time.Sleep(500 * time.Millisecond)
		}
		if len(answers) != 3 {
			t.Errorf("a stall of 6 s brought %d calls", len(answers))
		}
		for i := 0; i < len(answers); i++ {
			answers[i]()
		}
		for i := range sent {
			if p.next() == nil {
				t.Fatalf("renewal %d has no answer", i)
			}
		}
	})
}

func TestARepetitionIsSentBeforeTheShortestLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortestTTL, period, rounds = 2 * time.Second, 1800 * time.Millisecond, 10
		changes, sentAt := make(chan func(), rounds), time.Now()
		p := pipeline{
			post:   func(change func()) { changes <- change },
			submit: func(*api.Command, func(service.Answer)) { sentAt = time.Now() },
		}
		for round := range time.Duration(rounds) {
			time.AfterFunc(round*period, func() {
				p.post(func() {
					p.add(7)
					p.flush()
				})
			})
		}
		for len(p.queue) < rounds {
			change := <-changes
			if gap := time.Since(sentAt); gap > shortestTTL {
				t.Fatalf("no renewal was sent for %v", gap)
			}
			change()
		}
	})
}
