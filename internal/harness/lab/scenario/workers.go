package scenario

import (
	"errors"
	"slices"
)

// Workers are programs in any language that run beside the load. docs/internals/testing.md gives their protocol.
type Workers struct {
	Commands [][]string `json:"commands"`
	Copies   int        `json:"copies"`     // of each command
	Rate     float64    `json:"jobs_per_s"` // for each copy
	// Direct gives the workers the replicas' addresses. Otherwise each has a relay of its own.
	Direct bool `json:"direct"`
	// Tier is how many relays stand between the workers' own and the replicas. Each of Freezes stops the next of them.
	Tier    int    `json:"tier"`
	Freezes []Span `json:"freezes"`
}

func (w *Workers) validate(s *Scenario) error {
	switch {
	case w == nil:
		return nil
	case len(w.Commands) == 0 || slices.ContainsFunc(w.Commands, func(argv []string) bool { return len(argv) == 0 }):
		return errors.New("workers: commands must list one program or more, each with its arguments")
	case w.Copies < 1 || !(w.Rate > 0):
		return errors.New("workers: copies and jobs_per_s must be positive")
	case w.Tier < 0 || w.Tier > 0 && w.Direct || w.Tier == 0 && len(w.Freezes) > 0:
		return errors.New("workers: freezes need a positive tier, and direct workers have none")
	case slices.ContainsFunc(w.Freezes, func(f Span) bool { return f.At < 0 || f.For <= 0 || f.At+f.For > s.Seconds }):
		return errors.New("workers: a freeze must last some time, and lie within the run")
	}
	return nil
}
