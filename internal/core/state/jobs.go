package state

import (
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// sweepBudget is how many records one job may look at, and remove, when a copy ends.
const sweepBudget = 4096

// A Job is work that no client's call waits for. It is done at the end of the next step.
// In each, the first group of fields is the request and the second its result.
type Job interface{ run(*Loop) }

// An Export asks for one chunk, as in store.Export.
type Export struct {
	Cursor store.Cursor
	Buffer []byte
	Lean   bool // as in store.ExportLean
	// AsideBytes, if not zero, fixes the end of a lean export, as in store.ExportFixedLean.
	AsideBytes int64
	// Done is for the consensus loop to call.
	Done func(store.Chunk, error)

	Chunk store.Chunk
	Err   error
}

func (e *Export) run(l *Loop) {
	switch {
	case !e.Lean:
		e.Chunk, e.Err = l.store.Export(e.Cursor, e.Buffer)
	case e.AsideBytes == 0:
		e.Chunk, e.Err = l.store.ExportLean(e.Cursor, e.Buffer)
	default:
		e.Chunk, e.Err = l.store.ExportFixedLean(e.Cursor, e.Buffer, e.AsideBytes)
	}
	if e.Err == nil {
		e.Chunk.Progress = l.store.ExportProgress(e.Chunk.Next)
	}
}

// A Rewind prepares for a copy of the whole state.
type Rewind struct {
	Empty bool // the store is emptied first

	Cursor store.Cursor
}

func (r *Rewind) run(l *Loop) {
	l.assertImporting()
	if r.Empty {
		l.store.Reset()
	}
	r.Cursor = l.store.Rewind()
}

// An Import gives the store one chunk of a copy, as in store.Receive.
type Import struct {
	Data []byte

	Next  store.Cursor
	Final bool
	Err   error
	// Crowded says that the store now holds more than its share of the memory.
	Crowded bool
}

func (i *Import) run(l *Loop) {
	l.assertImporting()
	i.Next, i.Final, i.Err = l.store.Importer().Receive(i.Data)
	i.Crowded = l.store.Importer().Crowded()
}

// A Sweep does a slice of the work that follows the final chunk.
type Sweep struct {
	Done  bool
	Err   error
	After Summary
}

func (s *Sweep) run(l *Loop) {
	l.assertImporting()
	s.Done, s.Err = l.store.Importer().Finish(sweepBudget)
	s.After = l.Summary()
}

func (l *Loop) assertImporting() {
	if invariant.Enabled {
		invariant.Holds("an import has the store to itself", l.conditions.Importing && len(l.applier.queue) == 0 && l.reader.idle())
	}
}

// A Forecast asks what the users will be if the entries that follow an index are applied.
type Forecast struct {
	After   uint64
	Entries []*wire.Entry
	Terms   []uint64

	Made  bool // or else the store was no longer at that index
	Users *auth.State
}

func (f *Forecast) run(l *Loop) {
	if index, _ := l.store.Applied(); index == f.After {
		f.Users = l.store.AuthAfter(f.Entries, f.Terms)
		f.Made = true
	}
}
