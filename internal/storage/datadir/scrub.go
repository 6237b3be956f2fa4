package datadir

import (
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A Scrubber goes round all that a restart would read: the chain, and then the log after it. It finds damage
// while the replica's memory can still replace the files. It is for one goroutine, which may be any.
type Scrubber struct {
	storage *Storage
	chain   *checkpoint.Scrubber // nil between rounds
	log     *wal.Scrubber        // nil until the chain has been read
}

// NewScrubber returns a Scrubber that is between rounds.
func (s *Storage) NewScrubber() *Scrubber { return &Scrubber{storage: s} }

// Check reads about so many bytes, and reports whether that ended the round. Damage, which is a sentence, does.
func (s *Scrubber) Check(bytes int) (ended bool, damage string) {
	if s.chain == nil {
		s.chain = s.storage.Checkpoints.NewScrubber()
	}
	if s.log != nil {
		ended, damage = s.log.Check(bytes)
	} else if ended, damage = s.chain.Check(bytes); ended && damage == "" {
		ended, s.log = false, s.storage.Log.NewScrubber(s.chain.Covered())
	}
	if ended {
		s.Close()
	}
	return ended, damage
}

// Close ends the round.
func (s *Scrubber) Close() {
	if s.chain != nil {
		s.chain.Close()
	}
	s.chain, s.log = nil, nil
}
