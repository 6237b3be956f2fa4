package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	fullDiskRetry = 250 * time.Millisecond
	prepareEvery  = 20 * time.Millisecond
	sweepEvery    = 20 * time.Millisecond
	measureEvery  = time.Second
)

// A writer does the replica's disk work: the log, the log's spare segments, and checkpoints,
// each on its own goroutine. The replica bounds what it queues.
type writer struct {
	node     *node
	files    *datadir.Storage
	records  *queue.Queue[logWork]
	chunks   *queue.Queue[checkpointer.Chunk]
	room     atomic.Int64
	capacity atomic.Int64
	logged   atomic.Int64  // bytes of entries, in all
	release  atomic.Uint64 // kept apart from the records, which may be waiting for the room that it frees
	failed   chan error    // the log cannot be trusted any more
}

type logWork struct {
	number uint64 // zero if there is no record, and the writer is only being woken
	record wal.Record
}

func newWriter(files *datadir.Storage, n *node) *writer {
	w := &writer{node: n, files: files, records: queue.New[logWork](0), chunks: queue.New[checkpointer.Chunk](0), failed: make(chan error, 1)}
	w.room.Store(files.Log.Room())
	w.capacity.Store(files.Capacity())
	return w
}

func (w *writer) WriteLog(number uint64, r wal.Record) {
	for _, e := range r.Entries {
		w.logged.Add(wal.EntryBytes(e))
	}
	w.records.Force(logWork{number: number, record: r})
}
func (w *writer) ReleaseLog(index uint64) {
	w.release.Store(index)
	w.records.Force(logWork{})
}
func (w *writer) WriteChunk(c checkpointer.Chunk) {
	w.node.cfg.Idle.Stir() // so that the room is measured often
	w.chunks.Force(c)
}
func (w *writer) DiskRoom() int64     { return w.room.Load() }
func (w *writer) DiskCapacity() int64 { return w.capacity.Load() }

// run works until ctx ends, and then closes the files.
func (w *writer) run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { w.prepareSegments(ctx) })
	wg.Go(func() { w.writeCheckpoints(ctx) })
	wg.Go(func() { w.measureCapacity(ctx) })
	if err := w.writeLog(ctx); ctx.Err() == nil {
		// After a failed sync, nobody knows what the disk holds. Only reading it afresh can tell.
		w.failed <- fmt.Errorf("the log in %s cannot be written; check the disk, then start again: %w", w.node.cfg.DataDir, err)
	}
	wg.Wait()
	_ = w.files.Close()
}

// writeLog commits all the records that are waiting with one sync.
func (w *writer) writeLog(ctx context.Context) error {
	var work []logWork
	var records []wal.Record
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.records.Ready():
		}
		var last uint64
		work = w.records.Take(work)
		for _, item := range work {
			if item.number != 0 {
				records, last = append(records, item.record), item.number
			}
		}
		if err := w.releaseLog(); err != nil {
			return err
		}
		if last == 0 {
			continue
		}
		if err := w.whenRoom(ctx, func() error { return w.files.Log.Write(records) }); err != nil {
			return err
		}
		began := time.Now()
		if err := w.whenRoom(ctx, w.files.Log.Sync); err != nil {
			return err
		}
		took := time.Since(began)
		w.node.inbox.Force(event{do: func(now time.Duration) {
			w.node.monitor.syncs.Add(took)
			w.node.replica.LogSynced(last, now)
		}})
		clear(records)
		records = records[:0]
	}
}

func (w *writer) releaseLog() error {
	if index := w.release.Swap(0); index != 0 {
		return w.files.Log.Release(index)
	}
	return w.files.Log.Failed()
}

// whenRoom makes a full disk look like a hung one, which the cluster already does without.
func (w *writer) whenRoom(ctx context.Context, write func() error) error {
	err := write()
	if !errors.Is(err, vfs.ErrFull) {
		return err
	}
	w.node.log.Error("the disk is full; this replica is out of the quorum until there is room", "folder", w.node.cfg.DataDir)
	for errors.Is(err, vfs.ErrFull) {
		select {
		case <-ctx.Done():
			return err
		case <-time.After(fullDiskRetry):
		}
		if err = w.releaseLog(); err == nil {
			err = write()
		}
	}
	w.node.log.Info("the disk has room again")
	return err
}

func (w *writer) prepareSegments(ctx context.Context) {
	for {
		pause := prepareEvery
		if w.files.Log.Prepare() != nil { // if it matters, the log's next write fails too
			pause = fullDiskRetry
		}
		w.room.Store(w.files.Log.Room())
		if !w.node.cfg.Idle.Sleep(ctx, pause) {
			return
		}
	}
}

func (w *writer) measureCapacity(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(measureEvery):
		}
		w.capacity.Store(w.files.Capacity())
		w.node.noInodes.Store(vfs.OutOfInodes(w.node.cfg.DataDir))
	}
}

// writeCheckpoints writes and frees in small steps, since the log's next sync may have to wait for a whole one.
func (w *writer) writeCheckpoints(ctx context.Context) {
	var chunks []checkpointer.Chunk
	var pacer checkpointer.Pacer
	chain := w.files.Checkpoints
	for {
		var sweep <-chan time.Time
		if chain.Unswept() {
			sweep = time.After(sweepEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-sweep:
			chain.Sweep()
		case <-w.chunks.Ready():
		}
		chunks = w.chunks.Take(chunks)
		for _, chunk := range chunks {
			err := w.writeChunk(chunk, &pacer)
			rest := pacer.Rest(w.node.now())
			w.node.inbox.Force(event{do: func(now time.Duration) { w.node.replica.ChunkWritten(err, rest, now) }})
		}
		clear(chunks)
	}
}

func (w *writer) writeChunk(chunk checkpointer.Chunk, pacer *checkpointer.Pacer) error {
	chain := w.files.Checkpoints
	w.files.Log.Yield(int64(len(chunk.Data)))
	err := chunk.WriteTo(chain)
	began := w.node.now()
	pacer.Wrote(len(chunk.Data), chunk.Behind, w.logged.Load(), began)
	if err == nil && pacer.FlushDue(chain.Unflushed(), chunk.Urgent, began) {
		err = chain.Flush()
		now := w.node.now()
		pacer.Flushed(now-began, chunk.LoopDelay, now)
	}
	if err != nil {
		w.records.Force(logWork{}) // in a damaged folder it may be the log that failed, with no record to show it
	}
	if chunk.Commit != nil || chunk.Action != checkpointer.Write {
		w.room.Store(w.files.Log.Room()) // the next file is chosen by it
	}
	return err
}
