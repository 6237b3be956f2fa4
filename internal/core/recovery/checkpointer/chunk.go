package checkpointer

import (
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
)

// A Disk does a Checkpointer's I/O. No method may block or call back.
type Disk interface {
	// ReleaseLog says that a durable checkpoint covers the entries up to index.
	ReleaseLog(index uint64)
	// WriteChunk queues part of a checkpoint. Chunks are written in order, and each is
	// reported back.
	WriteChunk(Chunk)
	// DiskRoom returns the latest measure of the space that the log and the checkpoints could still take.
	DiskRoom() int64
	// DiskCapacity is the same with what they have taken already. It may be a second old.
	DiskCapacity() int64
}

// An Action is what a Chunk does.
type Action uint8

const (
	// Write adds the chunk's data to a file, and if that ends the file, the file to the chain.
	Write Action = iota
	// Defer ends a file with the chunk's data, but keeps it out of the chain.
	Defer
	// Publish adds the oldest deferred file to the chain.
	Publish
	// Abandon removes all files that are not in the chain.
	Abandon
)

// A Chunk is one step in writing a checkpoint file.
type Chunk struct {
	Action      Action
	Begin, Base bool // it starts a file; that file needs no earlier one
	Replace     bool // that file takes the place of the last increment
	Discard     bool // the earlier files go before it, to make room
	Data        []byte
	Commit      *checkpoint.Meta // it ends the file
	// Flush, unless it is zero, has the writer flush the file after this chunk, and report how long that took.
	// It is the number of bytes that have gathered since the last flush.
	Flush int
}

// WriteTo carries the chunk out, but for its flush. After a failure, so do all others up to the next Begin.
func (c Chunk) WriteTo(chain *checkpoint.Chain) error {
	if c.Action == Publish {
		return chain.Publish()
	}
	if c.Action == Abandon {
		chain.Abandon()
		return nil
	}
	if c.Discard {
		chain.Discard()
	}
	if c.Begin {
		if err := chain.Begin(c.Base); err != nil {
			return err
		}
	}
	if c.Begin && c.Replace {
		if err := chain.ReplaceLast(); err != nil {
			return err
		}
	}
	if err := chain.Append(c.Data); err != nil || c.Commit == nil {
		return err
	}
	if c.Action == Defer {
		return chain.Defer(*c.Commit)
	}
	return chain.Commit(*c.Commit)
}
