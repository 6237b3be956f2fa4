package metrics

import "github.com/quarrystone/steadyhand/internal/base/service"

// stages gives the kinds of call that have been seen, under names that begin with a prefix.
func (s scrape) stages(prefix string, f *service.StageFigures) {
	for kind := range service.CallKinds {
		times := &f.Kinds[kind]
		if times.Calls.Count() == 0 && kind != service.WriteCall {
			continue
		}
		s.histogram(prefix+"call_seconds", "Clients' calls, whatever their outcomes, from their beginning until their answers were written.",
			times.Calls, "kind", kind.String())
		for stage := range service.Stages {
			s.histogram(prefix+"call_stage_seconds", "The parts of that time. A call counts in every stage.",
				times.Stage(stage), "kind", kind.String(), "stage", stage.String())
		}
	}
	s.counter(prefix+"slow_requests_total", "Clients' calls that took 100 ms or more.", f.Slow)
	s.counter(prefix+"traces_dropped_total", "Calls that were sampled for tracing, but came too fast.", f.DroppedSpans)
}
