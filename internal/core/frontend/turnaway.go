package frontend

import "github.com/quarrystone/steadyhand/internal/base/service"

// TurnAway gives a call the replica's own answer, in place of Submit.
func (f *Frontend) TurnAway(v View, request *service.Call, refusal service.Answer) {
	f.view = v
	f.tally.Received++
	f.tally.Refused++
	refusal.Index = v.Applied
	f.record(request, refusal, 0, 0)
	request.Done(refusal)
}
