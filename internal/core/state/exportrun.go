package state

import "github.com/quarrystone/steadyhand/internal/core/store"

// An ExportRun asks for several chunks in a row. It ends early with the final one, or an error.
type ExportRun struct {
	Cursor            store.Cursor
	Count, ChunkBytes int
	// Done is for the consensus loop to call.
	Done func(*ExportRun)

	Chunks []store.Chunk
	Err    error
}

func (e *ExportRun) run(l *Loop) {
	for at := e.Cursor; len(e.Chunks) < e.Count; {
		chunk, err := l.store.Export(at, make([]byte, 0, e.ChunkBytes))
		if err != nil {
			e.Err = err
			return
		}
		e.Chunks = append(e.Chunks, chunk)
		if chunk.Final {
			return
		}
		at = chunk.Next
	}
}
