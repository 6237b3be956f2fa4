package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// A skip is a command that an operator had passed over. A running cluster makes none, but may inherit some
// with its state. They are part of its Hash, and later copies of such a command are passed over too.
type skip struct {
	place             Place
	session, sequence uint64
}

type skips []skip

// HasSkips reports whether the state lacks the effects of some command of the log that led to it.
func (s *Store) HasSkips() bool { return len(s.skipped) > 0 }

// An Omission is a command that a salvage leaves out.
type Omission struct {
	Place
	// TakesRevision has it use one up, so that later writes keep theirs.
	TakesRevision bool
}

// Omit has commands skipped when their entries are applied. It survives Reset.
// It is not for the store of a replica, which would differ from its peers.
func (s *Store) Omit(commands []Omission) { s.omissions = commands }

// UseUpRevisions raises the revision to at least rev. Like Omit, it is only for a salvage.
func (s *Store) UseUpRevisions(rev int64) { s.rev = max(s.rev, rev) }

// omit records the present command as skipped, if it is to be.
func (s *Store) omit(c *api.Command) bool {
	for _, o := range s.omissions {
		if o.Place != (Place{s.index, s.term, s.position}) {
			continue
		}
		s.skipped = append(s.skipped, skip{o.Place, c.GetSession(), c.GetSequence()})
		if o.TakesRevision {
			s.rev++
		}
		return true
	}
	return false
}

// command runs the entry's next command. One that is skipped is not even parsed.
func (s *Store) command(c *api.Command, lent bool) Result {
	if s.callers.stoppedAt(s.rev) {
		return Result{}
	}
	s.position++
	s.callers.count++
	if s.omit(c) || s.skipped.cover(c) {
		s.skipping = true
		user, refusal := s.callers.identify(s.auth, c.GetCredential())
		result := s.writeOnce(c, lent, user, refusal)
		s.skipping = false
		return result
	}
	s.observe(s.position, c)
	result := s.runCommand(c, lent)
	s.observe(0, nil)
	return result
}

// cover reports whether c is a copy of a command that was skipped.
func (ks skips) cover(c *api.Command) bool {
	for _, k := range ks {
		if k.session != 0 && k.session == c.GetSession() && k.sequence == c.GetSequence() {
			return true
		}
	}
	return false
}

func (ks skips) hash() (h uint64) {
	for _, k := range ks {
		h += mix(k.place.Index, k.place.Term, k.place.Position, k.session, k.sequence)
	}
	return h
}

func (ks skips) export(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(len(ks)))
	for _, k := range ks {
		p := k.place
		b = codec.AppendNumbers(b, int64(p.Index), int64(p.Term), int64(p.Position), int64(k.session), int64(k.sequence))
	}
	return b
}

func restoreSkips(d *codec.Decoder) (ks skips) {
	for n := d.Count(); n > 0; n-- {
		ks = append(ks, skip{Place{d.Uint(), d.Uint(), d.Uint()}, d.Uint(), d.Uint()})
	}
	return ks
}
