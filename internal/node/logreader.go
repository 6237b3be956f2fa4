package node

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A logReader reads old entries for peers that are catching up, on a goroutine of its own. The replica bounds its queue.
type logReader struct {
	log   *wal.Reader
	reads *queue.Queue[logRead]
	inbox *queue.Queue[event]
}

type logRead struct {
	span wal.Span
	done func([]*raftpb.Entry, error)
}

func newLogReader(log *wal.Log, inbox *queue.Queue[event]) *logReader {
	return &logReader{log: log.NewReader(), reads: queue.New[logRead](0), inbox: inbox}
}

func (r *logReader) read(span wal.Span, done func([]*raftpb.Entry, error)) {
	r.reads.Force(logRead{span, done})
}

func (r *logReader) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.reads.Ready():
		}
		for _, read := range r.reads.Take(nil) {
			entries, err := r.log.Read(read.span)
			r.inbox.Force(event{do: func(time.Duration) { read.done(entries, err) }})
		}
	}
}
