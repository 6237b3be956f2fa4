package state

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

// An ExportRun asks for several chunks in a row. It ends early with the final one, or an error.
type ExportRun struct {
	Cursor            store.Cursor
	Count, ChunkBytes int
	// AsideBytes, if not zero, has the export end at a fixed point, as in store.ExportFixed.
	AsideBytes int64
	// Buffers, if any, are used for the first chunks.
	Buffers [][]byte
	// Inspect, unless nil, is called on the state loop once the chunks are made. It may read the store.
	Inspect func([]store.Chunk, *store.Store)
	// Done is for the consensus loop to call.
	Done func(*ExportRun)

	Chunks []store.Chunk
	Err    error
}

func (e *ExportRun) run(l *Loop) {
	for at := e.Cursor; len(e.Chunks) < e.Count; {
		chunk, err := e.nextChunk(l.store, at)
		if err != nil {
			e.Err = err
			return
		}
		e.Chunks = append(e.Chunks, chunk)
		if chunk.Final {
			break
		}
		at = chunk.Next
	}
	if e.Inspect != nil {
		e.Inspect(e.Chunks, l.store)
	}
}

func (e *ExportRun) nextChunk(s *store.Store, at store.Cursor) (store.Chunk, error) {
	if e.AsideBytes > 0 {
		return s.ExportFixed(at, e.nextBuffer(), e.AsideBytes)
	}
	return s.Export(at, e.nextBuffer())
}

func (e *ExportRun) nextBuffer() []byte {
	if n := len(e.Chunks); n < len(e.Buffers) {
		return slices.Grow(e.Buffers[n][:0], e.ChunkBytes)[:0:e.ChunkBytes]
	}
	return make([]byte, 0, e.ChunkBytes)
}

// EndStalledExports is the store's.
func (l *Loop) EndStalledExports() { l.store.EndStalledExports() }
