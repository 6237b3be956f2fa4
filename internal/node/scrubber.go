package node

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A scrubber reads the data folder back, on a goroutine of its own, so that a read that hangs holds up nothing else.
type scrubber struct {
	files  *datadir.Scrubber
	pieces chan func() // the replica has one outstanding at most
	inbox  *queue.Queue[event]
}

func newScrubber(files *datadir.Storage, inbox *queue.Queue[event]) *scrubber {
	return &scrubber{files: files.NewScrubber(), pieces: make(chan func(), 1), inbox: inbox}
}

func (s *scrubber) check(bytes int, done func(ended bool, damage string)) {
	s.pieces <- func() {
		ended, damage := s.files.Check(bytes)
		s.inbox.Force(event{do: func(time.Duration) { done(ended, damage) }})
	}
}

func (s *scrubber) run(ctx context.Context) {
	defer s.files.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case check := <-s.pieces:
			check()
		}
	}
}
