package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A rig is one router that a test drives by hand. Its endpoints are in order of preference.
type rig struct {
	*Router[int]
	now time.Duration
}

// newRig returns a router with five endpoints, of which the first two are connected.
func newRig() *rig {
	r := &rig{Router: New[int](Config{Connections: 2, DialTimeout: 2 * time.Second}, rand.New(rand.NewPCG(1, 2)))}
	for i := range replicas {
		r.Add(i)
	}
	for _, r.now = range []time.Duration{0, replaceSpread} {
		r.complete(r.Plan(r.now))
	}
	return r
}

func (r *rig) member(place int) uint64 { return uint64(r.endpoints[place].Value + 1) }

// complete has a plan's dials succeed.
func (r *rig) complete(plan Plan[int]) Plan[int] {
	for _, e := range plan.Dial {
		r.Noticed(e, Notice{Member: uint64(e.Value + 1), Serving: true, HasLeader: true}, r.now)
	}
	return r.Plan(r.now)
}

func (r *rig) tell(place int, n Notice) Plan[int] {
	n.Member, n.Serving = r.member(place), true
	r.Noticed(r.endpoints[place], n, r.now)
	return r.Plan(r.now)
}

func TestASlowReplicasOwnVerdictsAreNotBelieved(t *testing.T) {
	r := newRig()
	r.tell(1, Notice{HasLeader: true, Applied: 10, Slow: []uint64{r.member(0)}})
	r.tell(0, Notice{HasLeader: true, Applied: 5, Slow: []uint64{r.member(1)}})
	if r.endpoints[0].State() != Slow || r.endpoints[1].State() != Healthy {
		t.Errorf("the states are %v and %v", r.endpoints[0].State(), r.endpoints[1].State())
	}
}

func TestTheEndOfAnOutageDoesNotSendTheBacklogTwice(t *testing.T) {
	r := newRig()
	var c Call[int]
	r.Begin(&c, 1, Costly, 0)
	r.Route(&c, r.now, nil)
	r.tell(0, Notice{})
	r.tell(1, Notice{})
	r.now += time.Second
	r.tell(1, Notice{HasLeader: true})
	if to, _ := r.Route(&c, r.now, nil); to != nil {
		t.Error("the call was sent again before its replica could hear of the leader")
	}
	r.now += electionGrace
	r.Plan(r.now)
	if to, _ := r.Route(&c, r.now, nil); to != r.endpoints[1] {
		t.Error("the call stayed at a replica that is cut off")
	}
}

func TestUnreadInputIsNotSilence(t *testing.T) {
	for _, unread := range []bool{false, true} {
		r := newRig()
		r.now += time.Second
		var c Call[int]
		r.Begin(&c, 1, Write, 0)
		for range 3 { // the first copy, the hedge and the ping
			_, r.now = r.Route(&c, r.now, nil)
		}
		r.Route(&c, r.now, nil)
		if unread {
			r.Heard(r.endpoints[1], r.now)
		}
		if dialed := len(r.Plan(r.now).Dial) > 0; dialed == unread {
			t.Errorf("with unread input %v, a third replica was dialled: %v", unread, dialed)
		}
	}
}

func TestAHealthyConnectionIsClosedOnlyOnceItHasAnswered(t *testing.T) {
	r := newRig()
	first, third := r.endpoints[0], r.endpoints[2]
	r.Lost(first, r.now)
	first.redialAt = r.now + 2*replaceSpread
	r.Plan(r.now)
	r.now += replaceSpread
	r.complete(r.Plan(r.now))

	var c Call[int]
	r.Begin(&c, 1, Costly, 0)
	r.Route(&c, r.now, func(e *Endpoint[int]) bool { return e == third })
	r.now += maxRebalanceDelay
	r.Heard(r.endpoints[1], r.now)
	r.Heard(third, r.now)
	if plan := r.complete(r.Plan(r.now)); r.Primary() != first || len(plan.Close) > 0 {
		t.Fatalf("back at the first choice: %v; %d connections closed", r.Primary() == first, len(plan.Close))
	}
	r.Answered(third, 1, &c, Final, r.now)
	if r.Due() > r.now || !slices.Contains(r.Plan(r.now).Close, third) {
		t.Error("the surplus connection was kept")
	}
}

func TestAReplicaInAnElectionIsSoonTriedAgainByAClientOfSlowOnes(t *testing.T) {
	r := newRig()
	plan := r.tell(0, Notice{HasLeader: true, Slow: []uint64{r.member(0), r.member(1)}})
	for len(plan.Dial) > 0 {
		for _, e := range plan.Dial {
			r.Noticed(e, Notice{Member: uint64(e.Value + 1), Serving: true}, r.now)
		}
		plan = r.Plan(r.now)
	}
	r.now += electionGrace
	r.complete(r.Plan(r.now))
	if r.Best() != Healthy {
		t.Errorf("after the election, the best state is %v", r.Best())
	}
}

func TestComingOutOfALongStallALittleLaterIsNoEvidence(t *testing.T) {
	for stall, want := range map[time.Duration]State{0: Slow, 500 * ms: Healthy} {
		r := newRig()
		var c Call[int]
		r.Begin(&c, 1, Write, 0)
		first, hedgeAt := r.Route(&c, r.now, nil)
		second, _ := r.Route(&c, hedgeAt, nil)
		r.latency[Write] = median{value: 3 * ms, sampledAt: hedgeAt}
		r.now = hedgeAt + stall + 3*ms
		r.Answered(second, 1, &c, Final, r.now)
		r.now += 100 * ms
		r.Answered(first, 1, nil, Final, r.now)
		r.Plan(r.now)
		if first.State() != want {
			t.Errorf("100 ms behind after a stall of %v, the state is %v; want %v", stall, first.State(), want)
		}
	}
}

func TestADeclinedHedgeIsNoEvidenceAndIsRepeatedLater(t *testing.T) {
	r := newRig()
	var c Call[int]
	r.Begin(&c, 1, Write, 0)
	began := r.now
	first, hedgeAt := r.Route(&c, began, nil)
	if c.Guess() != (Guess{}) {
		t.Errorf("the first copy is %+v", c.Guess())
	}
	for range 3 {
		second, _ := r.Route(&c, hedgeAt, nil)
		if want := (Guess{Waited: hedgeAt - began, Member: r.member(0)}); second == nil || c.Guess() != want {
			t.Fatalf("the hedge is %+v; want %+v", c.Guess(), want)
		}
		r.Answered(second, 1, &c, Declined, hedgeAt+ms)
		again, next := r.Route(&c, hedgeAt+ms, nil)
		if again != nil || next-began != 2*(hedgeAt-began) {
			t.Fatalf("after a hedge at %v, the next is due at %v", hedgeAt-began, next-began)
		}
		hedgeAt = next
	}
	second, _ := r.Route(&c, hedgeAt, nil)
	r.Answered(first, 1, &c, Final, hedgeAt)
	r.Answered(second, 1, nil, Declined, hedgeAt+100*ms)
	if plan := r.Plan(hedgeAt + 100*ms); first.suspect || second.suspect || len(plan.Dial) > 0 {
		t.Error("the client reacted")
	}
}

func TestDeclinedHedgesAreRefundedOnlyAfterTheStall(t *testing.T) {
	r := newRig()
	var id uint64
	// stall has ten calls go unanswered for a while, and returns how many were hedged.
	stall := func() (hedged int) {
		var calls [10]Call[int]
		for i := range calls {
			id++
			r.Begin(&calls[i], id, Write, 0)
			r.Route(&calls[i], r.now, nil)
		}
		r.now += 2 * minHedgeDelay
		for i := range calls {
			if second, _ := r.Route(&calls[i], r.now, nil); second != nil {
				r.Answered(second, calls[i].id, &calls[i], Declined, r.now)
				hedged++
			}
		}
		return hedged
	}
	if hedged := stall(); hedged != minBurst {
		t.Errorf("%d calls were hedged in the first stall", hedged)
	}
	for range int(minBurst / refundShare) {
		var c Call[int]
		id++
		r.Begin(&c, id, Write, 0)
		to, _ := r.Route(&c, r.now, nil)
		r.Answered(to, id, &c, Final, r.now+ms)
	}
	r.now += ms
	if hedged := stall(); hedged != minBurst {
		t.Errorf("%d calls were hedged in the second stall", hedged)
	}
}

// Each replica looks good until it is tried, and then is accused or falls silent like the rest.
func TestAnOverloadOfAllCausesNoStormOfDials(t *testing.T) {
	for _, silent := range []bool{false, true} {
		r := newRig()
		dials := 0
		for end := r.now + time.Minute; r.now < end; r.now += 100 * ms {
			if !silent {
				for _, e := range slices.Clone(r.connected) {
					r.Noticed(e, Notice{Member: e.member, Serving: true, HasLeader: true, Slow: []uint64{r.connected[0].member}}, r.now)
				}
			}
			for plan := r.Plan(r.now); len(plan.Dial) > 0; plan = r.complete(plan) {
				dials += len(plan.Dial)
			}
		}
		if dials < 3 || dials > 20 {
			t.Errorf("%d dials in a minute, with silence %v", dials, silent)
		}
	}
}

// B831: with two replicas slow, the other two carried all the clients for many seconds after the fifth had caught up.
func TestAReplicaThatIsCatchingUpIsAwaitedOnlyWhileAnotherIsSlow(t *testing.T) {
	for _, stillSlow := range []bool{true, false} {
		r := newRig()
		returning := r.endpoints[2]
		verdict := Notice{HasLeader: true, Slow: []uint64{r.member(0)}}
		r.tell(1, verdict)
		r.now += replaceSpread
		if !slices.Contains(r.tell(1, verdict).Dial, returning) {
			t.Fatal("the third choice was not dialled")
		}
		r.Noticed(returning, Notice{Member: r.member(2)}, r.now)
		r.complete(r.Plan(r.now))
		if r.healthy() != 2 {
			t.Fatalf("the client has %d healthy connections while it waits", r.healthy())
		}

		want := Healthy
		if !stillSlow {
			r.tell(1, Notice{HasLeader: true})
			want = Absent
		}
		r.now += time.Second
		r.tell(2, Notice{HasLeader: true})
		if returning.State() != want || len(r.connected) != 2 {
			t.Errorf("with a verdict %v, its state is %v among %d connections; want %v among 2", stillSlow, returning.State(), len(r.connected), want)
		}
	}
}

func TestAwaitedReplicasDoNotKeepAHealthyOneFromBeingDialled(t *testing.T) {
	r := newRig()
	verdict := Notice{HasLeader: true, Slow: []uint64{r.member(0)}}
	r.tell(1, verdict)
	r.now += replaceSpread
	for _, place := range []int{2, 3} {
		r.tell(1, verdict)
		r.Noticed(r.endpoints[place], Notice{Member: r.member(place)}, r.now)
		r.earnDial(r.now)
	}
	if !slices.Contains(r.Plan(r.now).Dial, r.endpoints[4]) {
		t.Error("the last healthy replica was not dialled")
	}
}

func TestConnectionsThatAreNotReadTakeTurnsAtProbes(t *testing.T) {
	r := newRig()
	for i := range 2 * backlogCalls {
		var c Call[int]
		r.Begin(&c, uint64(i+1), Costly, 0)
		r.Route(&c, r.now, func(e *Endpoint[int]) bool { return e == r.endpoints[i%2] })
	}
	probed := func() []*Endpoint[int] {
		for _, e := range r.endpoints[:2] {
			r.Heard(e, r.now)
			r.Behind(e, r.now)
		}
		return r.Plan(r.now).Probe
	}
	r.now += probeAfter
	if got := slices.Concat(probed(), probed()); !slices.Equal(got, r.endpoints[:1]) {
		t.Fatalf("%d probes went at once", len(got))
	}
	// The first replica never echoes, and must not keep the second from showing that it reads.
	if due := r.Due(); due > r.now+probeRest {
		t.Fatalf("the next plan is %v away", due-r.now)
	}
	r.now += probeRest
	if !r.Plan(r.now).RouteCalls || !slices.Equal(probed(), r.endpoints[1:2]) {
		t.Fatal("the second connection got no turn")
	}
	if r.Echoed(r.endpoints[1], r.now); r.Behind(r.endpoints[1], r.now) {
		t.Error("a prompt echo ended no doubt")
	}
}
