package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A window holds only so many calls, however slow commits are. So when a renewal's turn comes, it takes along
// those that wait with the same credential, and they go as one command. One that has its client's own identity
// goes alone, since the voters know its late copies by that.

// A setKey is the same for renewals that may share a command.
type setKey struct {
	credential string
	scope      api.Scope
	party      share.Party // zero without a credential, when it would be each worker's address
}

func setKeyOf(c *call) setKey {
	if len(c.Command.Credential) == 0 {
		return setKey{scope: c.Scope}
	}
	return setKey{string(c.Command.Credential), c.Scope, c.Party}
}

func (c *call) mayJoinSet() bool {
	return c.lane == renewalLane && c.isWrite && c.Command.Session == 0 && !c.alone
}

// waitingRenewals is an index of those in the lane that may join a set, oldest first. Some may have been answered.
type waitingRenewals map[setKey][]*call

// A renewalSet is the renewals that one command carries.
type renewalSet struct {
	leases  []int64
	members []setMember
}

type setMember struct {
	*call
	from, to int // in leases
}

// add moves a renewal to the set. What is left in the queues counts as answered.
func (s *renewalSet) add(c *call) (fits bool) {
	leases := service.AppendRenewed(s.leases, c.Command.Body)
	if len(leases) > service.MaxRenewed && len(s.members) > 0 {
		return false
	}
	s.members = append(s.members, setMember{new(*c), len(s.leases), len(leases)})
	s.leases, c.Call = leases, nil
	return true
}

// take returns a set of the given renewal and as many others as fit.
func (w waitingRenewals) take(first *call) *renewalSet {
	key, set := setKeyOf(first), new(renewalSet)
	set.add(first)
	rest := w[key]
	for len(rest) > 0 && (rest[0].Call == nil || set.add(rest[0])) {
		rest[0], rest = nil, rest[1:]
	}
	w.keep(key, rest)
	return set
}

func (w waitingRenewals) keep(key setKey, calls []*call) {
	if len(calls) == 0 {
		delete(w, key)
	} else {
		w[key] = calls
	}
}

func (w waitingRenewals) dropAnswered() {
	for key, calls := range w {
		w.keep(key, slices.DeleteFunc(calls, func(c *call) bool { return c.Call == nil }))
	}
}

// queue has a new call wait for its turn.
func (d *frontend) queue(c *call) {
	d.waiting[c.lane].Push(c.Holder(), c)
	if c.mayJoinSet() {
		key := setKeyOf(c)
		d.renewals[key] = append(d.renewals[key], c)
	}
}

// gather returns the call to send in place of a renewal whose turn has come.
func (r *Relay) gather(first *call) *call {
	request := *first.Call
	set := r.renewals.take(first)
	latest := set.members[len(set.members)-1].takenAt
	var over time.Duration
	for _, m := range set.members {
		over = max(over, latest.Sub(m.takenAt))
		request.Timeout = max(request.Timeout, cmp.Or(m.Timeout, againFor))
	}
	command := service.RenewalOf(set.leases...)
	command.Credential = request.Command.Credential
	request.Command = command
	request.Done = func(a service.Answer) { r.answerSet(set, a) }
	return &call{Call: &request, lane: renewalLane, isWrite: true, isSet: true, takenAt: latest, gatheredOver: over}
}

func (r *Relay) answerSet(set *renewalSet, a service.Answer) {
	// These say nothing of any lease but the first.
	aboutFirst := errors.Is(a.Err, rpctypes.ErrGRPCPermissionDenied) || errors.Is(a.Err, api.ErrTooCostly)
	for i, m := range set.members {
		own := a
		if a.Err == nil {
			own.Body = service.PartOfRenewalResponse(a.Body, set.leases, m.from, m.to)
		}
		if a.Err == nil && own.Body == nil || aboutFirst && i > 0 {
			m.alone = true
			r.queue(m.call)
		} else {
			r.answer(m.call, own)
		}
	}
}
