package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/wire"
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
	// Observe, if not nil, is told of each command before it runs, of the entry's other work with a nil
	// command, and of the zero Place when the entry is done. It must not keep the command.
	Observe func(Place, *api.Command)

	checked bool // CheckSkips has been called
}

// AddSkip reads a place, which ":revision" and then ":regardless" may follow.
func (v *Supervision) AddSkip(text string) error {
	text, regardless := strings.CutSuffix(text, ":regardless")
	text, revision := strings.CutSuffix(text, ":revision")
	place, err := ParsePlace(text)
	if err != nil {
		return err
	}
	if v.Skip = append(v.Skip, place); revision {
		v.TakeRevision = append(v.TakeRevision, place)
	}
	if regardless {
		v.Regardless = append(v.Regardless, place)
	}
	return nil
}

// Supervise must be called before the first entry is applied.
func (s *Store) Supervise(v Supervision) { s.supervision = v }

// CheckSkips returns an error if the store is past a command that it was told to skip, and did not
// skip it, or if a skip has altered later writes. Unapplied is the rest of the log.
func (s *Store) CheckSkips(unapplied ...*wire.Entry) error {
	for _, e := range unapplied {
		s.replay.compare(e)
		s.replay.leaderSkipped = e.GetLeaderSkipped()
		for _, b := range e.GetBatches() {
			for _, c := range b.GetCommands() {
				s.checkFooting(c)
			}
		}
	}
	replay := s.replay
	s.replay, s.supervision.checked = replayCheck{}, true
	for _, p := range s.supervision.Skip {
		// A restored cluster's log begins at such a multiple, and a flag left from the old one means nothing to it.
		sameLog := p.Index/foundingIndex == s.index/foundingIndex
		if sameLog && p.Index <= s.index && !slices.ContainsFunc(s.skipped, func(k skip) bool { return k.place == p }) {
			return fmt.Errorf("this replica has already applied entry %d, and did not skip command %v; "+
				"if the others skipped it, empty this data folder; if not, start without the flag", p.Index, p)
		}
	}
	for _, u := range replay.users {
		if u.ran && u.followed {
			return fmt.Errorf("command %v has run before and changes users or roles, so the writes that followed "+
				"may now be allowed or denied otherwise: add :regardless to accept that", u.place)
		}
	}
	return replay.altered
}

// A replayCheck finds out whether a skip has shifted the revisions of later commands. It has not if the
// command killed every replica from the first. But if they ran it, and die only when they replay it, later
// writes were acknowledged, and those that compare revisions would now go the other way.
type replayCheck struct {
	latest    Place   // the skip; zero if there has been none
	from      uint64  // the entry of the first revision
	revisions []int64 // after each entry since, that no leader has yet spoken of
	followed  bool    // by other commands
	altered   error

	undone        []undoneWrite
	users         []undoneUserChange
	leaderSkipped uint64 // as the present entry says
}

// An undoneWrite is a skipped command that took a revision when it first ran.
type undoneWrite struct {
	place Place
	keys  []keyRange
}

// An undoneUserChange is a skipped change of users or roles. It takes no revision, and any later write may rest on it.
type undoneUserChange struct {
	place    Place
	ran      bool // a leader applied it, and did not skip it
	followed bool // by other commands, before the repair
}

// checkFooting notes a command that may have seen a write which is now undone. How it went then is not recorded.
func (s *Store) checkFooting(c *api.Command) {
	r := &s.replay
	for i := range r.users {
		u := &r.users[i]
		u.followed = u.followed || r.leaderSkipped < u.place.Index && !s.skipped.cover(c)
	}
	for _, u := range r.undone {
		if r.altered == nil && r.leaderSkipped < u.place.Index && !s.skipped.cover(c) && footingOf(c).restsOn(u.keys) {
			r.altered = fmt.Errorf("command %v has run before, and a later write looks at a key that it wrote, "+
				"so may now go another way: add :regardless to accept that", u.place)
		}
	}
}

func (c *replayCheck) skipped(p Place) {
	if c.latest == (Place{}) {
		c.from = p.Index
	}
	c.latest = p
}

func (c *replayCheck) applied(e *wire.Entry, rev int64) {
	if c.latest != (Place{}) {
		c.compare(e)
		c.revisions = append(c.revisions, rev)
	}
}

// compare holds this replay to what an entry says of the first run.
func (c *replayCheck) compare(e *wire.Entry) {
	index, then := e.GetLeaderApplied(), e.GetLeaderRevision()
	for i := range c.users {
		u := &c.users[i]
		u.ran = u.ran || index >= u.place.Index && e.GetLeaderSkipped() < u.place.Index
	}
	if index < c.from || index-c.from >= uint64(len(c.revisions)) {
		return
	}
	c.from, c.revisions = index, c.revisions[index-c.from:]
	hasCommands := func(b *wire.Batch) bool { return len(b.Commands) > 0 }
	c.followed = c.followed || slices.ContainsFunc(e.Batches, hasCommands)
	if now := c.revisions[0]; now != then && c.followed && c.altered == nil {
		c.altered = fmt.Errorf("command %[1]v has run before, and to skip it alters the writes that followed: entry %d ended at revision %d, "+
			"and now ends at %d. If the command took a revision, give every replica %[1]v:revision. If this is still refused, "+
			"later writes depend on it, or on another skipped command: add :regardless to give them up", c.latest, index, then, now)
	}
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
	s.replay.followed = s.replay.followed || s.replay.latest != Place{} && !told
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
	s.checkFooting(c)
	s.observe(s.position, c)
	result := s.runCommand(c, lent)
	s.observe(0, nil)
	return result
}

func (s *Store) noteSkip(p Place, c *api.Command) {
	wrote := slices.Contains(s.supervision.TakeRevision, p)
	if wrote {
		s.rev++
	}
	if s.supervision.checked || slices.Contains(s.supervision.Regardless, p) {
		return // The checks of other skips go on.
	}
	if s.replay.skipped(p); wrote {
		s.replay.undone = append(s.replay.undone, undoneWrite{p, footingOf(c).writes})
	}
	if op := c.GetOp(); auth.Handles(op) && !auth.IsQuery(op) {
		s.replay.users = append(s.replay.users, undoneUserChange{place: p})
	}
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
