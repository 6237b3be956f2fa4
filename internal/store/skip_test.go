package store

import (
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestExactlyOneCommandIsSkipped(t *testing.T) {
	var commands []*api.Command
	for i := range 3 {
		c := command(putOf(keyName(i), 1))
		c.Session, c.Sequence = 7, uint64(1+i)
		commands = append(commands, c)
	}
	var ran []uint64
	told, untold, place := newStore(t), newStore(t), Place{Index: 1, Term: 1, Position: 2}
	told.Supervise(Supervision{Skip: []Place{place}, Observe: func(p Place, c *api.Command) {
		if c != nil {
			ran = append(ran, p.Position)
		}
	}})
	told.Apply(1, 1, entryOf(commands...), nil)
	if !slices.Equal(ran, []uint64{1, 3}) || told.Revision() != 3 || told.CheckSkips() != nil {
		t.Errorf("commands %v ran, up to revision %d: %v", ran, told.Revision(), told.CheckSkips())
	}

	// A replica that copies the state need not be told, and does not even parse a retry.
	copied := transferred(t, told)
	commands[1].Body = []byte("\xff")
	if result := apply(copied, entryOf(commands[1])); result.Err != api.ErrSkipped {
		t.Errorf("the retry gave %v", result.Err)
	}

	// The command now fails and leaves no trace, but to run it and to skip it must still differ.
	told.Reset()
	commands[1].Session = 0
	told.Apply(1, 1, entryOf(commands...), nil)
	untold.Apply(1, 1, entryOf(commands...), nil)
	untold.Supervise(Supervision{Skip: []Place{place}})
	if told.Hash() == untold.Hash() || untold.CheckSkips() == nil {
		t.Error("a store that ran the command cannot tell")
	}
}
