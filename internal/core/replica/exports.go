package replica

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// chunksAnExport is more than a busy state loop applies while a backup's request goes there and back.
const chunksAnExport = 8

// exports is the requests of backups.
type exports struct {
	waiting []Export // at most one for each backup, served in turn
	running bool     // the state loop has one more
}

// An Export asks for the next chunks of a backup, as in store.Export. It gets as many as the budget allows, up to chunksAnExport.
type Export struct {
	Cursor  store.Cursor
	Buffers [][]byte // to be used again
	// Inspect, unless nil, is called on the state loop. It may read the store, which, if any chunk
	// is Current, is in the state that the backup will hold.
	Inspect func([]store.Chunk, *store.Store)
	// Done follows on the consensus loop, before any later entry counts as applied. Neither
	// may block, and Done is never called if the replica closes first.
	Done func([]store.Chunk, error)
}

// Export queues a request, which is served at the pace of background work.
func (r *Replica) Export(e Export) { r.exports.waiting = append(r.exports.waiting, e) }

func (r *Replica) stepExports() {
	m := &r.exports
	if len(m.waiting) == 0 || m.running || !r.mayWork(background.Backup) {
		return
	}
	e := m.waiting[0]
	m.waiting[0], m.waiting = Export{}, m.waiting[1:]
	r.again()
	if r.gate.Stage(r.view()) != serving.Serving {
		e.Done(nil, api.ErrNotServing)
		return
	}
	m.running = true
	run := &state.ExportRun{Cursor: e.Cursor, ChunkBytes: r.limits.BatchBytes, Buffers: e.Buffers, Inspect: e.Inspect}
	run.Count = min(r.background.Pieces(background.Backup, run.ChunkBytes), chunksAnExport)
	run.Done = func(run *state.ExportRun) {
		m.running = false
		for _, chunk := range run.Chunks {
			// A chunk of trimmed records is short, but took as long to make. Each backup has to outrun the writes.
			r.background.Spend(background.Backup, max(len(chunk.Data), run.ChunkBytes/4)/(len(m.waiting)+1))
		}
		e.Done(run.Chunks, run.Err)
	}
	r.stateLoopQueue.start(run)
}
