package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	fullDiskRetry = 250 * time.Millisecond
	// upkeepEvery is the pause between two steps of making spare segments, or of freeing old checkpoints.
	upkeepEvery  = 20 * time.Millisecond
	measureEvery = time.Second
)

// A writer does the replica's disk work: the log, the log's spare segments, checkpoints and scrubbing,
// each on its own goroutine. The replica bounds what it queues.
type writer struct {
	node     *node
	files    *datadir.Storage
	scrubber *scrubber
	records  *queue.Queue[logWork]
	chunks   *queue.Queue[checkpointer.Chunk]
	room     atomic.Int64
	capacity atomic.Int64
	release  atomic.Uint64 // kept apart from the records, which may be waiting for the room that it frees
	rates    datadir.Rates // as stored
	failed   chan error    // the log cannot be trusted any more
}

type logWork struct {
	number uint64 // zero if there is no record, and the writer is only being woken
	record wal.Record
}

func newWriter(files *datadir.Storage, n *node) *writer {
	w := &writer{node: n, files: files, records: queue.New[logWork](0), chunks: queue.New[checkpointer.Chunk](0), failed: make(chan error, 1)}
	w.scrubber = newScrubber(files, n.inbox)
	w.room.Store(files.Room())
	w.capacity.Store(files.Capacity())
	return w
}

func (w *writer) WriteLog(number uint64, r wal.Record) {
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
	wg.Go(func() { w.fillSegments(ctx) })
	wg.Go(func() { w.writeCheckpoints(ctx) })
	wg.Go(func() { w.scrubber.run(ctx) })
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
		pause := upkeepEvery
		if w.files.Log.Prepare() != nil { // if it matters, the log's next write fails too
			pause = fullDiskRetry
		}
		w.room.Store(w.files.Room())
		if !w.node.cfg.Idle.Sleep(ctx, pause) {
			return
		}
	}
}

// fillSegments has a goroutine of its own, since it may wait long for its turn at the disk.
func (w *writer) fillSegments(ctx context.Context) {
	ask, bytes := w.node.askDisk(ctx, diskowner.Fill), w.node.cfg.Budget.Limits.BatchBytes
	for w.node.cfg.Idle.Sleep(ctx, upkeepEvery) {
		for w.files.Log.Unfilled() {
			if ask(bytes) != nil || w.files.Log.Fill(bytes) != nil { // if it matters, the log's next write fails too
				break
			}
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
		if f := w.node.monitor.latest.Load(); f != nil {
			w.remember(f.DiskRates)
		}
	}
}

// learnt is what an earlier process had seen of the disk's rate. It must be called before run.
func (w *writer) learnt() service.DiskRates {
	w.rates = w.files.Rates()
	return service.DiskRates{Proven: float64(w.rates.Proven), Ceiling: float64(w.rates.Ceiling)}
}

// remember stores the rates once they have moved by a tenth of what any disk is assumed to take. So a quiet replica never does.
func (w *writer) remember(seen service.DiskRates) {
	moved := max(math.Abs(seen.Proven-float64(w.rates.Proven)), math.Abs(seen.Ceiling-float64(w.rates.Ceiling)))
	rates := datadir.Rates{Proven: int64(seen.Proven), Ceiling: int64(seen.Ceiling)}
	if moved > float64(w.node.cfg.Budget.Limits.ModestDiskBytesASecond)/10 && w.files.KeepRates(rates) {
		w.rates = rates
	}
}

// A pacedWriter writes a backup to the data folder's disk with the bytes that the disk's owner grants.
type pacedWriter struct {
	io.Writer
	ask func(bytes int) error
}

func (w pacedWriter) Write(b []byte) (int, error) {
	if err := w.ask(len(b)); err != nil {
		return 0, err
	}
	return w.Writer.Write(b)
}

// askDisk returns a function that waits until work of some class may write so many bytes to the data folder's disk.
func (n *node) askDisk(ctx context.Context, class diskowner.Class) func(bytes int) error {
	return func(bytes int) error {
		granted := make(chan error, 1)
		return n.await(ctx, func(time.Duration) { n.replica.AskDisk(class, bytes, func() { granted <- nil }) }, granted)
	}
}

// writeCheckpoints writes and frees in small steps, since the log's next sync may have to wait for a whole one.
func (w *writer) writeCheckpoints(ctx context.Context) {
	var chunks []checkpointer.Chunk
	chain := w.files.Checkpoints
	var sweep <-chan time.Time
	for {
		if sweep == nil && chain.Unswept() {
			sweep = time.After(upkeepEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-sweep:
			sweep = nil
			w.files.Sweep()
		case <-w.chunks.Ready():
		}
		chunks = w.chunks.Take(chunks)
		for _, chunk := range chunks {
			flushTook, err := w.writeChunk(chunk)
			w.node.inbox.Force(event{do: func(now time.Duration) { w.node.replica.ChunkWritten(err, flushTook, now) }})
		}
		clear(chunks)
	}
}

func (w *writer) writeChunk(chunk checkpointer.Chunk) (flushTook time.Duration, err error) {
	w.files.MakeRoom(len(chunk.Data))
	if err = chunk.WriteTo(w.files.Checkpoints); err == nil && chunk.Flush > 0 {
		began := time.Now()
		err = w.files.Checkpoints.Flush()
		flushTook = time.Since(began)
	}
	if err != nil {
		w.records.Force(logWork{}) // in a damaged folder it may be the log that failed, with no record to show it
	}
	if chunk.Commit != nil || chunk.Action != checkpointer.Write {
		w.files.MakeRoom(0)
		w.room.Store(w.files.Room()) // the next file is chosen by it
	}
	return flushTook, err
}
