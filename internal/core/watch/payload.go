package watch

import (
	"bytes"
	"strings"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A selection names the events of a response, whatever range was watched. A range has no gaps, so they are all
// that the view admits from the first to the last, with keys from the lowest to the highest.
type selection struct {
	first, last, lowest, highest uint64 // positions of changes
	view                         view
	size                         int // encoded, which also tells how many have lost their previous values
}

// A selector works out a selection. It copies keys, since changes do not outlast a pump.
type selector struct {
	selection
	lowestKey, highestKey []byte
}

// add takes in the next change, and the size of its event.
func (s *selector) add(c store.Change, size int) {
	at, key, isFirst := c.Position(), c.Key(), s.size == 0
	if isFirst {
		s.first = at
	}
	if isFirst || bytes.Compare(key, s.lowestKey) < 0 {
		s.lowest, s.lowestKey = at, append(s.lowestKey[:0], key...)
	}
	if isFirst || bytes.Compare(key, s.highestKey) > 0 {
		s.highest, s.highestKey = at, append(s.highestKey[:0], key...)
	}
	s.last = at
	s.size += size
}

// A payload is encoded events. While a lane is charged for one, all its responses with the same selection share it.
// So the memory that a large group leaves unread grows with what was written, and not with the large group.
type payload struct {
	selection selection // zero if it is not to be shared that way
	events    []byte    // empty if the view admits none of the changes, or some are yet to be encoded

	charged int // bytes counted against the lane, while there are holders
	holders int

	// These are for one that is encoded over several steps.
	// It has a Builder because nothing else allocates without clearing, which would take too long.
	out      strings.Builder
	resumeAt uint64
}

// selectBatch returns the selection of a batch, or zero if it is too small to matter or its history may have gaps.
func (h *Hub) selectBatch(changes []store.Change, v view, bare int64, size int) selection {
	mayHaveGaps := changes[0].Revision() < h.store.Compacted() && changes[0].Position() < h.store.Tidied()
	if size <= smallBytes || mayHaveGaps {
		return selection{}
	}
	s := selector{selection: selection{view: v}}
	for _, c := range changes {
		if v.admits(c) {
			s.add(c, c.EventSize(v.hasPrevious(c, bare)))
		}
	}
	return s.selection
}
