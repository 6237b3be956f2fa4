package node

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const (
	// loadAheadBytes is how far the reading of a data folder may run ahead of the store. Then it waits.
	loadAheadBytes = 4 << 20
	spareChunks    = 64
)

// A loader is a datadir.Machine that fills its store on a goroutine of its own, so that a restart
// reads on one core, parses on several, and builds the state on another. It is a
// checkpoint.Settler.
type loader struct {
	store   *store.Store
	machine datadir.Machine
	steps   *queue.Queue[loadStep]
	spare   chan *loadedChunk
	loaded  func(bytes int)
	// grown, unless nil, is called on the goroutine after each chunk or entry. It must be set before the first.
	grown   func()
	stop    chan struct{}
	failure error // the goroutine's: the first since the last Settle
}

// A loadStep is a chunk, an entry, or a request to settle.
type loadStep struct {
	chunk   *loadedChunk
	entry   *raftpb.Entry
	decoded *wire.Entry // of entry
	settled chan error
}

type loadedChunk struct {
	store.Parsed
	data   []byte
	parsed chan error
}

func newLoader(st *store.Store, loaded func(bytes int)) *loader {
	l := &loader{store: st, loaded: loaded, machine: replica.Machine(st), steps: queue.New[loadStep](loadAheadBytes),
		spare: make(chan *loadedChunk, spareChunks), stop: make(chan struct{})}
	go func() {
		var steps []loadStep
		for {
			select {
			case <-l.stop:
				return
			case <-l.steps.Ready():
			}
			steps = l.steps.Take(steps)
			for _, step := range steps {
				l.perform(step)
				if step.settled == nil && l.failure == nil && l.grown != nil {
					l.grown()
				}
			}
		}
	}()
	return l
}

func (l *loader) perform(step loadStep) {
	switch {
	case step.settled != nil:
		step.settled <- cmp.Or(l.failure, l.store.Outdated())
		l.failure = nil
	case l.failure != nil:
	case step.entry != nil:
		l.store.Importer().Order(pipeline.Each)
		replica.Replay(l.store, step.entry, step.decoded)
	default:
		l.failure = l.add(step.chunk)
		select {
		case l.spare <- step.chunk:
		default:
		}
	}
}

func (l *loader) add(chunk *loadedChunk) error {
	if err := <-chunk.parsed; err != nil {
		return err
	}
	l.store.Importer().PostponeOrder()
	_, _, err := l.store.Importer().Add(&chunk.Parsed)
	return err
}

func (l *loader) Import(data []byte) error {
	var chunk *loadedChunk
	select {
	case chunk = <-l.spare:
	default:
		chunk = &loadedChunk{parsed: make(chan error, 1)}
	}
	chunk.data = append(chunk.data[:0], data...)
	go func() { chunk.parsed <- chunk.Parse(chunk.data) }() // loadAheadBytes bounds them
	l.steps.Put(loadStep{chunk: chunk}, len(data)+queue.ItemOverhead)
	l.loaded(len(data))
	return nil
}

func (l *loader) ApplyEntry(e *raftpb.Entry) {
	l.steps.Put(loadStep{entry: e, decoded: replica.DecodeEntry(e)}, len(e.GetData())+queue.ItemOverhead)
	l.loaded(len(e.GetData()))
}

func (l *loader) Settle() error {
	settled := make(chan error, 1)
	l.steps.Force(loadStep{settled: settled})
	return <-settled
}

func (l *loader) Reset() {
	_ = l.Settle() // what failed is about to be forgotten
	l.machine.Reset()
}

// close returns when the store has taken everything, and is the caller's again.
func (l *loader) close() {
	_ = l.Settle() // checkpoint.Load has heard of any failed import
	close(l.stop)
	l.store.Importer().Order(pipeline.Each)
}
