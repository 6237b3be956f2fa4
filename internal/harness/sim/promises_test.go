package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A member acknowledges an entry of term 10. The leader of term 11 has another at that index, and that of term 12 commits the first (B1760).
func TestOnlyALawfulReplacementExcusesAnAcknowledgedEntry(t *testing.T) {
	after := func(previous *entry, term uint64) *entry {
		return &entry{Position: wal.Position{Index: previous.Index + 1, Term: term}, previous: previous}
	}
	origin := new(entry)
	shared := after(origin, 10)
	acked, rival := after(shared, 10), after(shared, 11)
	before, log := []*entry{origin, shared}, []*entry{origin, shared, acked}
	committed := []*entry{origin, shared, acked, after(acked, 12)}
	replace := func(p *promises) { p.noteLogged(rival, log, before) }

	for _, test := range []struct {
		name string
		then func(*promises)
		disk *entry
		kept bool
	}{
		{"it was replaced", replace, rival, true},
		{"the replacement was followed by more", replace, after(rival, 11), true},
		{"the replacement never reached the disk", replace, acked, true},
		{"the disk has neither", replace, shared, false},
		{"the disk has a third entry", replace, after(shared, 9), false},
		{"no process replaced it", func(*promises) {}, rival, false},
		{"it was committed already", func(p *promises) { p.noteLogged(rival, log, committed) }, rival, false},
		{"it was acknowledged again", func(p *promises) { replace(p); p.acknowledge(acked) }, rival, false},
		{"the log had lost it already", func(p *promises) {
			p.noteLogged(rival, []*entry{origin, shared, after(shared, 9)}, before)
		}, rival, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			var p promises
			p.acknowledge(acked)
			test.then(&p)
			if kept := p.keptBy(12, test.disk, committed); kept != test.kept {
				t.Errorf("kept is %t, want %t", kept, test.kept)
			}
		})
	}
}

func TestAMemberResumesThoughAnEntryThatItGaveUpWasCommittedAfterAll(t *testing.T) {
	c := founded(t, Config{Replicas: 5, Records: true})
	c.Run(time.Second)
	s := seats(c)
	first, member, rest := s[0], s[1], s[2:]
	killAll(rest...)
	c.Put(first, 1) // only two hold it
	acked := member.promises.acked[len(member.promises.acked)-1].entry
	first.Kill()

	// The second leader's entry reaches only the member.
	isolate(c, true, member)
	startAll(rest...)
	for end := c.now + 5*time.Second; !slices.Contains(rest, c.Leader()); c.Run(time.Microsecond) {
		if c.now > end {
			t.Fatalf("there is no second leader%s", c.describe())
		}
	}
	second := c.Leader()
	rest = slices.DeleteFunc(rest, func(m *Machine) bool { return m == second })
	killAll(rest...)
	isolate(c, false, member)
	c.Run(time.Second)
	if log := member.process.witness.log; acked.leadsTo(log[len(log)-1]) {
		t.Fatalf("the member still holds %v%s", acked.Position, c.describe())
	}
	killAll(second, member)

	startAll(first, rest[0], rest[1])
	within(t, c, 5*time.Second, "the third election", serve(first, rest[0], rest[1]))
	if c.ledger.committed[acked.Index] != acked {
		t.Fatalf("%v was not committed%s", acked.Position, c.describe())
	}
	want := mustPut(t, c, first, 1)
	first.Kill()
	member.Start()
	within(t, c, 5*time.Second, "resuming", serve(member))
	if got, answered := c.Get(member, 1); !answered || got != want {
		t.Errorf("read %d (answered: %t), want %d", got, answered, want)
	}
}
