package relay

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A relay explains a call by the stages of the copy that was answered. Each copy says how old the call is, and the voter
// gives that back among its stages. So what they leave of the call's present age is that copy's time on the network.

// age is how long ago the call's client began it. A set is as old as its first renewal.
func (c *call) age(now time.Time) time.Duration {
	return c.Tracing.Age() + c.gatheredOver + now.Sub(c.takenAt)
}

// describeForTracing adds to a copy's request. A set does not know whether its renewals are traced.
func (c *call) describeForTracing(request *api.Request, now time.Time) {
	request.AgeUs, request.TraceParent = service.Microseconds(c.age(now)), c.Tracing.Parent
	request.Relayed, request.WantStages = true, c.Tracing.Wanted || c.set != nil
}

// timingOf returns the stages beyond this relay, and the voters that held the call up, from an answer on a link.
// It returns nil if the answer has no stages.
func (r *Relay) timingOf(c *call, l *link, encoded []byte) *service.Timing {
	if len(encoded) == 0 {
		return nil
	}
	t, age := new(service.ParseTiming(encoded)), c.age(r.now)
	stages := &t.Stages
	if !service.Matters(t.Total(), age) {
		t.Awaited = 0
	}
	stages[service.StageNetwork] += max(age-t.Total(), 0)
	beforeThisCopy := stages[service.StageRelay] + stages[service.StageClient] - c.Tracing.Age()
	stages[service.StageRelay], stages[service.StageClient] = 0, 0 // The tracer knows those better.

	others := stages[service.StageElection] + stages[service.StageLeader] + stages[service.StageSync] + stages[service.StageQuorum]
	if service.Matters(t.Total()-others, age) {
		t.Awaited |= r.setOf(l.notice.GetMemberId())
	}
	if c.firstAsked != l.notice.GetMemberId() && service.Matters(beforeThisCopy, age) {
		t.Awaited |= r.setOf(c.firstAsked)
	}
	return t
}

// unexplained is the timing of a call for which no voter has given any: the voter found it quick, or its link failed, or it runs an older program.
func (r *Relay) unexplained(c *call) *service.Timing {
	t := new(service.Timing)
	if c.firstAsked != 0 {
		t.Stages[service.StageNetwork], t.Awaited = r.now.Sub(c.firstSentAt), r.setOf(c.firstAsked)
	}
	return t
}

func (r *Relay) members() []*api.Member {
	if members := r.heardMembers.Load(); members != nil {
		return *members
	}
	return nil
}

func (r *Relay) setOf(member uint64) service.MemberSet {
	if place := slices.IndexFunc(r.members(), func(m *api.Member) bool { return m.Id == member }); place >= 0 {
		return 1 << place
	}
	return 0
}

// MemberNames names the places of the service.MemberSet in its answers. It does not wait for the loop.
func (r *Relay) MemberNames() (names []string) {
	for _, m := range r.members() {
		names = append(names, m.Name)
	}
	return names
}
