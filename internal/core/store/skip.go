package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lineage"
)

// This file is the way out of a command that kills every replica that applies it. The store says
// where it is, so that the command can be named, and passes over the commands that it is told to.

// A Place is one command in the log. The index and term identify an entry for good.
type Place struct {
	Index, Term uint64
	// Position counts the entry's commands from 1. It is 0 for the entry's other work, such as its tick.
	Position uint64
}

// String returns what ParsePlace reads.
func (p Place) String() string { return fmt.Sprintf("%d:%d:%d", p.Index, p.Term, p.Position) }

// ParsePlace reads the place of a command.
func ParsePlace(text string) (Place, error) {
	malformed := fmt.Errorf("%q is not INDEX:TERM:POSITION, three positive numbers", text)
	var numbers []uint64
	for field := range strings.SplitSeq(text, ":") {
		n, err := strconv.ParseUint(field, 10, 64)
		if err != nil || n == 0 {
			return Place{}, malformed
		}
		numbers = append(numbers, n)
	}
	if len(numbers) != 3 {
		return Place{}, malformed
	}
	return Place{numbers[0], numbers[1], numbers[2]}, nil
}

// A Supervision is what a replica's operator has to do with applying. It survives Reset.
type Supervision struct {
	// Skip lists commands that get api.ErrSkipped and are not run. Unlike any other setting it changes
	// the replicated state, so every replica that applies one of them must be told.
	Skip []Place
	// TakeRevision lists those of them that use up a revision, as they did when they first ran.
	TakeRevision []Place
	// Regardless lists those that are to be skipped even if that alters later writes.
	Regardless []Place
	// Advance lists those of them after which the revision keeps up with what the leaders of the first run logged.
	Advance []Place
	// Unchecked accepts revisions other than those that leaders logged under the same skips.
	Unchecked bool
	// Observe, if not nil, is told of each command before it runs, of the entry's other work with a nil
	// command, and of the zero Place when the entry is done. It must not keep the command.
	Observe func(Place, *api.Command)

	checked bool // CheckSkips has been called
}

// AddSkip reads a place, which ":revision" and then ":regardless" or ":regardless:advance" may follow, and last ":unchecked".
func (v *Supervision) AddSkip(text string) error {
	text, unchecked := strings.CutSuffix(text, ":unchecked")
	text, advance := strings.CutSuffix(text, ":regardless:advance")
	regardless := advance
	if !advance {
		text, regardless = strings.CutSuffix(text, ":regardless")
	}
	text, revision := strings.CutSuffix(text, ":revision")
	place, err := ParsePlace(text)
	if err != nil {
		return err
	}
	if v.Skip = append(v.Skip, place); revision {
		v.TakeRevision = append(v.TakeRevision, place)
	}
	v.Unchecked = v.Unchecked || unchecked
	if regardless {
		v.Regardless = append(v.Regardless, place)
	}
	if advance {
		v.Advance = append(v.Advance, place)
	}
	return nil
}

// Supervise must be called before the first entry is applied.
func (s *Store) Supervise(v Supervision) { s.supervision = v }

// CheckSkips ends the replay at a replica's start. It returns an error if the store is past a command that it
// was told to skip, and did not skip it, or else what CheckReplay does.
func (s *Store) CheckSkips() error {
	altered := s.CheckReplay()
	s.replay, s.supervision.checked = replayCheck{}, true
	for _, p := range s.supervision.Skip {
		// A restored cluster's log begins at such a multiple, and a flag left from the old one means nothing to it.
		// Two restores of one backup begin at the same multiple, but not in the same terms.
		sameLog := p.Index/foundingIndex == s.index/foundingIndex && !lineage.OtherFoundings(p.Term, s.term)
		if sameLog && p.Index <= s.index && !s.skipped.has(p) {
			return fmt.Errorf("this replica has already applied entry %d, and did not skip command %v; "+
				"if the others skipped it, empty this data folder; if not, start without the flag", p.Index, p)
		}
	}
	return altered
}

// CheckLeader returns an error if a command that is still to be skipped is not from before a leader's term. The replicas
// are all stopped for a skip, so their next leader has a later term. Any other may give that place to a new command,
// or has already, and those who were not told would run it and acknowledge it.
func (s *Store) CheckLeader(term uint64) error {
	for _, p := range s.supervision.Skip {
		if p.Index > s.index && !s.skipped.has(p) && lineage.MayReach(term, p.Term) {
			return fmt.Errorf("%v is not from before the present leader's term, %d, so it may name a command that does no harm: "+
				"if it is left from another cluster, start without the flag; if not, stop every replica before you give it to any", p, term)
		}
	}
	return nil
}

// Skips lists the commands that have been skipped, and those that are still to be. Position 0 marks an entry with :advance.
func (s *Store) Skips() (places []*wire.Place) {
	add := func(p Place) {
		places = append(places, &wire.Place{Index: p.Index, Term: p.Term, Position: p.Position})
	}
	for _, k := range s.skipped {
		add(k.place)
	}
	for _, p := range s.supervision.Skip {
		if !s.skipped.has(p) && (p.Index > s.index || s.partial) {
			add(p)
		}
	}
	// Older programs cannot replay these as they went. They refuse a log that names a skip which they have not made.
	for _, p := range s.supervision.Advance {
		add(Place{Index: p.Index, Term: p.Term})
	}
	return places
}

// LastSkipped is the index of the latest entry in which a command was skipped, or zero.
func (s *Store) LastSkipped() uint64 {
	if len(s.skipped) == 0 {
		return 0
	}
	return s.skipped[len(s.skipped)-1].place.Index
}

// A skip is a command that was passed over. It is replicated state, so that later copies are passed
// over too, and so that a replica which ran the command has another Hash even if nothing came of it.
type skip struct {
	place             Place
	session, sequence uint64
}

type skips []skip

func (s *Store) observe(position uint64, c *api.Command) {
	if s.supervision.Observe != nil {
		s.supervision.Observe(Place{s.index, s.term, position}, c)
	}
}

func (s *Store) observeRest() {
	if s.supervision.Observe != nil {
		s.supervision.Observe(Place{}, nil)
	}
}

// command runs the entry's next command, unless it is to be skipped. One that is skipped is not even parsed.
func (s *Store) command(c *api.Command, lent bool) Result {
	s.position++
	here := Place{s.index, s.term, s.position}
	told := slices.Contains(s.supervision.Skip, here)
	if told {
		s.skipped = append(s.skipped, skip{here, c.GetSession(), c.GetSequence()})
		s.noteSkip(here, c)
	}
	if told || s.skipped.cover(c) {
		s.skipping = true
		user, refusal := s.auth.Identify(c.GetCredential())
		result := s.writeOnce(c, lent, user, refusal)
		s.skipping = false
		return result
	}
	s.observe(s.position, c)
	result := s.runCommand(c, lent)
	s.observe(0, nil)
	s.noteLaterWrite(c, result)
	return result
}

// advance uses up the revisions that writes took before a skip, and now do not. Entries that were
// made under the skip are left alone, so a flag that stays on has no bearing on later skips.
func (s *Store) advance(e *wire.Entry) {
	s.advanced = 0
	for _, p := range s.supervision.Advance {
		if e.GetLeaderRevision() > s.rev && s.skipped.has(p) && !madeUnder(e, p) {
			s.advanced, s.rev = e.LeaderRevision-s.rev, e.LeaderRevision
		}
	}
}

func (ks skips) has(p Place) bool {
	return slices.ContainsFunc(ks, func(k skip) bool { return k.place == p })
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
	b = appendNumbers(b, int64(len(ks)))
	for _, k := range ks {
		p := k.place
		b = appendNumbers(b, int64(p.Index), int64(p.Term), int64(p.Position), int64(k.session), int64(k.sequence))
	}
	return b
}

func restoreSkips(d *decoder) (ks skips) {
	for n := d.count(); n > 0; n-- {
		ks = append(ks, skip{Place{d.uint(), d.uint(), d.uint()}, d.uint(), d.uint()})
	}
	return ks
}
