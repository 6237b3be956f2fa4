package store

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrystone/steadyhand/api"
)

// The store says where it is in the log, so that a command which kills the replicas can be named.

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

// Observe has f told of each command before it runs, of the entry's other work with a nil command, and of
// the zero Place when the entry is done. It must not keep the command. It survives Reset.
func (s *Store) Observe(f func(Place, *api.Command)) { s.observer = f }

func (s *Store) observe(position uint64, c *api.Command) {
	if s.observer != nil {
		s.observer(Place{s.index, s.term, position}, c)
	}
}

func (s *Store) observeRest() {
	if s.observer != nil {
		s.observer(Place{}, nil)
	}
}
