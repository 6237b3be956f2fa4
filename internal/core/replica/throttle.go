package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/limits/throttle"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file joins package throttle to the rest of the replica.

func (r *Replica) throttleView() throttle.View {
	return throttle.View{Now: r.now, Auth: r.Auth(), Quotas: r.summary.UserQuotas}
}

// throttles reports whether a call has been kept or refused, since it is over its user's rate.
func (r *Replica) throttles(request *service.Call, kind store.Kind) bool {
	if len(r.summary.UserQuotas) == 0 || !request.Tenant.IsUser() || !r.gate.Serving() {
		return false
	}
	kept, refusal := r.throttle.Take(r.throttleView(), request, kind, frontend.CallBytes(request))
	if refusal != nil {
		r.frontend.TurnAway(r.frontendView(), request, *refusal)
	}
	return kept || refusal != nil
}

// stepThrottle passes on the calls whose turns come by a time. Their wait is no sign of load, so they count as having just come.
func (r *Replica) stepThrottle(by time.Duration) {
	for request, kind := r.throttle.Next(by); request != nil; request, kind = r.throttle.Next(by) {
		r.take(request, kind, r.now)
	}
	if calls := r.throttle.Report(r.throttleView()); calls != nil {
		for _, p := range r.group.Peers() {
			r.send(p, wire.Control, &wire.Message{UserCalls: calls})
		}
	}
	r.timer.At = min(r.timer.At, r.throttle.WakeAt())
}
