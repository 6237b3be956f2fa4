package top

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/api"
)

// A Stage is one part of a call's time.
type Stage struct {
	Name string  `json:"name"`
	Took float64 `json:"took_s"`
}

// An Explanation says where a call's time went.
type Explanation struct {
	Stages    []Stage  `json:"stages,omitempty"` // in the order in which a call meets them
	WaitedFor []string `json:"waited_for,omitempty"`
}

func explanationOf(from *api.Explanation) Explanation {
	e := Explanation{Stages: stagesOf(from.GetStages())}
	for _, name := range from.GetWaitedFor() {
		e.WaitedFor = append(e.WaitedFor, word(name))
	}
	return e
}

func stagesOf(times []*api.StageTime) (stages []Stage) {
	for _, s := range times {
		stages = append(stages, Stage{word(s.Name), seconds(s.Took)})
	}
	return stages
}

// StagesText lists the stages, the longest first. It leaves out those that are too short to show as more than zero.
func (e Explanation) StagesText() string { return stagesText(e.Stages, 0) }

// WaitedForText lists the members.
func (e Explanation) WaitedForText() string { return strings.Join(e.WaitedFor, ",") }

// brief is the stages that have a twentieth of the time or more, and the members.
func (e Explanation) brief() string {
	text := stagesText(e.Stages, 0.05)
	if len(e.WaitedFor) > 0 {
		text += "; waited for " + e.WaitedForText()
	}
	return cmp.Or(text, "-")
}

// stagesText lists the stages that have at least some part of the time, the longest first.
func stagesText(stages []Stage, leastPart float64) string {
	const leastShown = 50e-6
	var total float64
	for _, s := range stages {
		total += s.Took
	}
	var texts []string
	for _, s := range slices.SortedStableFunc(slices.Values(stages), func(a, b Stage) int { return cmp.Compare(b.Took, a.Took) }) {
		if s.Took >= max(leastPart*total, leastShown) {
			texts = append(texts, s.Name+" "+span(s.Took))
		}
	}
	return strings.Join(texts, ", ")
}
