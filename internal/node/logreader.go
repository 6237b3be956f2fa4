package node

import (
	"context"
	"syscall"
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
	done func([]*raftpb.Entry, int64, error)
}

func newLogReader(log *wal.Log, inbox *queue.Queue[event]) *logReader {
	return &logReader{log: log.NewReader(), reads: queue.New[logRead](0), inbox: inbox}
}

func (r *logReader) read(span wal.Span, done func([]*raftpb.Entry, int64, error)) {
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
			before := bytesFromDisks()
			entries, err := r.log.Read(read.span)
			fromDisk := bytesFromDisks() - before
			r.inbox.Force(event{do: func(time.Duration) { read.done(entries, fromDisk, err) }})
		}
	}
}

// bytesFromDisks counts what the process has read that the kernel's cache lacked. Whatever other goroutines read
// during one read of the log is charged to that too, which errs on the side of sparing the disk.
func bytesFromDisks() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return usage.Inblock << 9                          // in blocks of 512 bytes
}
