package service

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// A CallKind is a group of calls whose stages are counted together.
type CallKind uint8

// A transaction counts as a write, whatever it does. Logins are apart since checking a password is slow on purpose.
const (
	WriteCall CallKind = iota
	ReadCall
	RenewalCall
	LoginCall
	CallKinds
)

func (k CallKind) String() string { return [CallKinds]string{"write", "read", "renewal", "login"}[k] }

// KindOf returns the kind of the calls with an operation.
func KindOf(op api.Op) CallKind {
	switch {
	case op == api.Op_OP_LEASE_RENEW:
		return RenewalCall
	case op == api.Op_OP_AUTHENTICATE:
		return LoginCall
	case IsRead(op):
		return ReadCall
	}
	return WriteCall
}

// IsRead reports whether an operation is one of the everyday ones that change nothing.
func IsRead(op api.Op) bool {
	switch op {
	case api.Op_OP_RANGE, api.Op_OP_LEASE_TIME_TO_LIVE, api.Op_OP_LEASE_LIST, api.Op_OP_MEMBER_LIST, api.Op_OP_AUTH_STATUS:
		return true
	}
	return false
}

// StageFigures count clients' calls, whatever their outcomes, from their beginning until their answers were written.
// In a busy process they are estimates, from a sample of the calls and from all the slowest.
type StageFigures struct {
	Kinds [CallKinds]StageTimes
	// Slow calls took 100 ms or more.
	Slow uint64
	// DroppedSpans are calls that were to be traced, but came too fast.
	DroppedSpans uint64
}

// Merge adds other's calls.
func (f *StageFigures) Merge(other *StageFigures) {
	for i := range f.Kinds {
		f.Kinds[i].Merge(&other.Kinds[i])
	}
	f.Slow += other.Slow
}

// StageTimes count some calls by their times, and by those of each stage.
type StageTimes struct {
	Calls  latency.Histogram
	stages [Stages]latency.Histogram // without the calls that skipped a stage, as most skip most
}

// Add counts n calls with one timing.
func (s *StageTimes) Add(t *Timing, n uint64) {
	s.Calls.AddMany(t.Total(), n)
	for stage, took := range &t.Stages {
		if took > 0 {
			s.stages[stage].AddMany(took, n)
		}
	}
}

// Merge adds other's calls.
func (s *StageTimes) Merge(other *StageTimes) {
	if other.Calls.Count() == 0 {
		return
	}
	add := func(to, from *latency.Histogram) {
		to.Merge(from.Counts[:])
		to.Seconds += from.Seconds
	}
	add(&s.Calls, &other.Calls)
	for stage := range s.stages {
		add(&s.stages[stage], &other.stages[stage])
	}
}

// Stage returns the times of one stage in all the calls.
func (s *StageTimes) Stage(stage Stage) latency.Histogram {
	h := s.stages[stage]
	h.Counts[0] += s.Calls.Count() - h.Count()
	return h
}
