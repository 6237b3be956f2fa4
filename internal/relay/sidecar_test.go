package relay

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

type quietSink struct{}

func (quietSink) Send(_, _ []byte) bool { return true }
func (quietSink) End(error)             {}

// watchingSidecar has two links, whose notices name the given members, and one watch on the first link that it returns.
func watchingSidecar(t *testing.T, members []*api.Member) (r *Relay, used, spare *link) {
	r, err := New(Config{Endpoints: []string{"a:1", "b:1"}, Sidecar: true})
	if err != nil {
		t.Fatal(err)
	}
	r.ctx = offline(t.Context())
	r.policy.SetConnections(r.connections(true)) // which dials both at once
	r.policy.Plan(0)
	used = attach(r, r.voters[0], &api.Notice{Serving: true, Leader: 1, MemberId: 1, Members: members})
	spare = attach(r, r.voters[1], &api.Notice{Serving: true, Leader: 1, MemberId: 2, Members: members})
	r.reroute()
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}
	r.OpenWatch(quietSink{}, nil, share.Holder{}).Request(&pb.WatchRequest{RequestUnion: create})
	r.handle(nil)
	if r.watches.Step(); r.watches.Uses(watchLink{r, spare}) {
		return r, spare, used
	}
	return r, used, spare
}

// rest runs the ticks of some time, in which the given links answer whatever is sent to them. It returns how often they had to.
func rest(r *Relay, d time.Duration, answering ...*link) (answers int) {
	for end := r.clock() + d; r.clock()+r.nextTick() <= end; {
		r.now = r.now.Add(r.nextTick())
		for _, l := range answering {
			l.out = nil
		}
		r.pingWatchedRelays()
		for _, l := range answering {
			if len(l.out) > 0 {
				l.heard.Store(int64(r.clock()))
				answers++
			}
		}
		r.watches.Step()
	}
	return answers
}

func TestASidecarsQuietWatchLeavesAFrozenRelayWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, used, spare := watchingSidecar(t, nil)
		if pings := rest(r, 2*time.Second, used, spare); pings != 4 || !r.watches.Uses(watchLink{r, used}) {
			t.Fatalf("2 s at rest took %d pings, or moved the watch", pings)
		}
		if rest(r, 900*time.Millisecond, spare); !r.watches.Uses(watchLink{r, spare}) {
			t.Error("the watch is still on the frozen relay")
		}
	})
}

func TestASidecarAtRestSendsAReplicaNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, used, spare := watchingSidecar(t, []*api.Member{{Id: 1}, {Id: 2}})
		if pings := rest(r, 2*time.Second, used, spare); pings > 0 {
			t.Errorf("it sent %d pings", pings)
		}
	})
}

func TestAWatchWhoseEventsStopIsCheckedAtOnceAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, used, spare := watchingSidecar(t, nil)
		sendEvent := func() {
			r.now = r.now.Add(time.Millisecond)
			used.heard.Store(int64(r.clock()))
			used.watchDataAt = r.clock()
		}
		sendEvent()
		if pings := rest(r, 550*time.Millisecond, used, spare); pings != 1 {
			t.Fatalf("one event took %d pings", pings)
		}
		sendEvent()
		if rest(r, 400*time.Millisecond, spare); !r.watches.Uses(watchLink{r, spare}) {
			t.Error("the watch is still on the frozen relay")
		}
	})
}

// B2010. A set that is late by its first renewal, and not by its last, goes back to wait.
func TestAStrandedSidecarAnswersEachRenewalOfASetOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, used, spare := watchingSidecar(t, nil)
		for _, l := range []*link{used, spare} {
			r.policy.Lost(l.voter.route, r.clock())
			r.drop(l.voter, nil)
		}
		var answers []service.Answer
		for lease := range int64(2) {
			r.Submit(&service.Call{Command: service.RenewalOf(lease + 1), Done: func(a service.Answer) { answers = append(answers, a) }})
			r.handle(nil)
		}
		r.waiting[renewalLane].DeleteFunc(func(c *call) bool { c.takenAt = c.takenAt.Add(-againFor); return false })
		if r.expireWaiting(); len(answers) > 0 || r.waiting[renewalLane].Len() != 1 {
			t.Fatalf("with time left, it answered %v, and %d wait", answers, r.waiting[renewalLane].Len())
		}
		r.now = r.now.Add(againFor - time.Second)
		r.expireWaiting()
		if len(answers) != 2 || answers[0].Outcome != service.Refused || r.waiting[renewalLane].Len() > 0 {
			t.Errorf("in the end it answered %v, and %d wait", answers, r.waiting[renewalLane].Len())
		}
	})
}
