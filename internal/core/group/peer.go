package group

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
)

// A Peer is the facts about another member that several policies read. State that only one policy uses belongs
// in that policy's own PerPeer.
type Peer struct {
	// These are from the roster.
	ID      uint64
	Name    string
	Zone    string
	Learner bool
	Standby bool   // it is a learner too
	Fed     bool   // see Group.Fed
	MovedAt uint64 // the first entry logged here since its peer URL changed, or zero

	// These are set by TakeReport and Arriving.
	Incarnation   uint64        // of its present process
	Report        *wire.Report  // its latest; never nil
	Progress      *wire.Mark    // the progress mark that came with the report: see package rejoin
	HeardAt       time.Duration // when the report came, or the latest part of a long message
	ArrivingUntil time.Duration // a long message from it counts as on its way until then

	// These are set by package forks.
	Lineage  lineage.Lineage  // from its latest message that was accepted
	Conflict lineage.Conflict // with this replica's lineage; it stands until a report shows otherwise

	Path    netpath.Estimate // to its present process
	CatchUp catchup.Peer     // belongs to package catchup

	address    string
	knowsMe    bool // the report was made after this process began
	gone       bool // it is no longer in the roster
	former     []formerProcess
	superseded formerProcess // stands for every process that is ignored because a later one was admitted
}

// Present reports whether p and this process have lately heard each other.
func (p *Peer) Present(now time.Duration) bool { return p.knowsMe && now-p.HeardAt < health.Freshness }

// PresentVoter reports whether p is present and has a vote.
func (p *Peer) PresentVoter(now time.Duration) bool { return !p.Learner && p.Present(now) }

// Confirmed reports whether p last said that its process may vote.
func (p *Peer) Confirmed() bool { return p.Report.Standing == wire.Standing_STANDING_CONFIRMED }

// Admitted reports whether p last said that its acknowledgements count. A confirmed process is admitted too.
func (p *Peer) Admitted() bool { return p.Report.Standing != wire.Standing_STANDING_UNCONFIRMED }

// LogEnd is the last entry that p has reported.
func (p *Peer) LogEnd() *wire.Mark {
	return &wire.Mark{Term: p.Report.LastTerm, Index: p.Report.LastIndex}
}

// TakeReport records a message with the latest report of p's present process. self is this process's incarnation.
func (p *Peer) TakeReport(m *wire.Message, self uint64, now time.Duration) {
	p.Report, p.Progress, p.HeardAt, p.knowsMe = m.Report, m.Progress, now, m.ToBoot == self
}

// Arriving is told that more of a long message has come from a process. It reports whether that shows p to be alive.
func (p *Peer) Arriving(incarnation uint64, now time.Duration) bool {
	if p.Incarnation != incarnation || !p.knowsMe {
		return false
	}
	p.HeardAt, p.ArrivingUntil = now, now+health.Freshness
	return true
}

// MarkAbsent makes p count as absent until its next report is taken.
func (p *Peer) MarkAbsent() { p.knowsMe = false }

// A PerPeer holds one policy's own state for each peer. The zero value is ready to use.
type PerPeer[T any] struct{ slots []slot[T] }

type slot[T any] struct {
	peer  *Peer
	state *T
}

// Of returns the state for p, which begins as T's zero value and is dropped after p has left the roster.
func (t *PerPeer[T]) Of(p *Peer) *T {
	for _, s := range t.slots {
		if s.peer == p {
			return s.state
		}
	}
	state := new(T)
	t.slots = append(slices.DeleteFunc(t.slots, func(s slot[T]) bool { return s.peer.gone }), slot[T]{p, state})
	return state
}
