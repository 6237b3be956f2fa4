// Package checkpoint keeps the state machine's checkpoints as a chain of files:
// one base, then increments. What the chunks in them mean is the caller's
// business. Nothing here starts a goroutine.
package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	filePrefix     = "checkpoint-"
	unfinishedName = "checkpoint-unfinished"
	// DamagedName is the last file found corrupt, kept for the operator.
	DamagedName = "damaged-checkpoint"

	// flushBytes bounds the dirty pages that a log sync may find in its way, however seldom Flush is called.
	flushBytes = 32 << 20
	// sweptAheadBytes is left free for a file's trailer, and for the log.
	sweptAheadBytes = 1 << 20
)

var (
	// ErrNoBase means that an increment was begun with nothing to add it to.
	ErrNoBase = errors.New("an incremental checkpoint needs a base")
	// ErrNotBegun means that no file is being written, perhaps after an error.
	ErrNotBegun = errors.New("no checkpoint is being written")
)

func fileName(number uint64) string { return vfs.NumberedName(filePrefix, number) }

// Owns reports whether a file is a checkpoint, or will be.
func Owns(name string) bool { return strings.HasPrefix(name, filePrefix) }

// IsCommitted reports whether a file has joined a chain.
func IsCommitted(name string) bool { return len(vfs.Numbers([]string{name}, filePrefix)) > 0 }

// Meta says what the chain holds, up to and including one file.
type Meta struct {
	// Index and Term are those of the last log entry applied.
	Index, Term uint64
	// Cursor is the state machine's own note of where the next increment starts.
	Cursor []byte
}

// A Chain is for one goroutine at a time. Any error abandons the unfinished file and the deferred ones,
// and leaves the chain as it was, so the caller may try again from Begin.
type Chain struct {
	fs          vfs.FS
	latest      trailer                 // zero when there is no checkpoint
	published   atomic.Pointer[trailer] // latest, for other goroutines; it changes before any file is freed
	bytes       int64
	beforeLast  Prefix // zero if the latest is a base
	evidence    string // the file for Tidy to set aside
	unfinished  *draft
	deferred    []deferredFile // oldest first
	garbage     []garbageFile  // what Sweep has yet to free, in order
	unswept     atomic.Int64   // its size, unless discarded
	discarded   bool           // the garbage keeps the room for the next base
	abandoned   uint64         // how many files have been
	beforeBegin func() error
}

// A Prefix is a chain as far as one of its files.
type Prefix struct {
	Cursor []byte
	Bytes  int64
}

// A draft is a file being written.
type draft struct {
	file            vfs.File
	base, replaces  bool
	length, flushed int64
	sum             uint32
}

// Latest describes the newest checkpoint, and gives the size of the whole chain.
// Both are zero when there is none.
func (c *Chain) Latest() (m Meta, chainBytes int64) { return c.latest.Meta, c.bytes }

// Postpone lets Tidy wait: every Begin first calls tidy, which must see that Tidy has succeeded.
func (c *Chain) Postpone(tidy func() error) { c.beforeBegin = tidy }

// Begin starts a base or an increment, abandoning any unfinished file.
func (c *Chain) Begin(base bool) error {
	if c.beforeBegin != nil {
		if err := c.beforeBegin(); err != nil {
			return err
		}
	}
	c.abandonUnfinished()
	if !base && c.bytes == 0 && len(c.deferred) == 0 {
		return ErrNoBase
	}
	file, err := c.fs.Create(unfinishedName)
	if err != nil {
		c.Abort()
		return fmt.Errorf("begin checkpoint: %w", err)
	}
	c.unfinished = &draft{file: file, base: base}
	return nil
}

// BeforeLast describes the chain without its last increment. It is zero if there is none.
func (c *Chain) BeforeLast() Prefix { return c.beforeLast }

// ReplaceLast makes the increment just begun one that goes on from BeforeLast, and takes the last one's place.
func (c *Chain) ReplaceLast() error {
	if c.unfinished == nil || c.beforeLast.Bytes == 0 || len(c.deferred) > 0 {
		c.Abort()
		return errors.New("there is no increment to replace")
	}
	c.unfinished.replaces = true
	return nil
}

// Append adds a chunk to the unfinished file. It does not keep chunk.
func (c *Chain) Append(chunk []byte) error {
	if c.unfinished == nil {
		return ErrNotBegun
	}
	c.sweepFor(len(chunk))
	if err := c.unfinished.append(chunk); err != nil {
		c.Abort()
		return fmt.Errorf("write checkpoint: %w", err)
	}
	return nil
}

func (d *draft) append(chunk []byte) error {
	if len(chunk) > maxChunkBytes {
		return fmt.Errorf("a chunk of %d bytes is too large", len(chunk))
	}
	header := le.AppendUint32(make([]byte, 0, chunkHeaderBytes), uint32(len(chunk)))
	d.sum = chunkSum(d.sum, header, chunk)
	if err := d.write(le.AppendUint32(header, d.sum)); err != nil {
		return err
	}
	if err := d.write(chunk); err != nil || d.length-d.flushed < flushBytes {
		return err
	}
	return d.flush()
}

func (d *draft) flush() error {
	d.flushed = d.length
	return d.file.Flush()
}

// Flush gives the disk what has been appended. It promises nothing: its use is to keep the disk's work in small steps.
func (c *Chain) Flush() error {
	if c.unfinished == nil {
		return ErrNotBegun
	}
	if err := c.unfinished.flush(); err != nil {
		c.Abort()
		return fmt.Errorf("write checkpoint: %w", err)
	}
	return nil
}

func (d *draft) write(b []byte) error {
	n, err := d.file.WriteAt(b, d.length)
	d.length += int64(n)
	return err
}

// Commit atomically and durably adds the unfinished file to the chain. A base
// then replaces all the files before it.
func (c *Chain) Commit(m Meta) error {
	d := c.unfinished
	if d == nil {
		return ErrNotBegun
	}
	t, err := c.seal(m)
	if len(c.deferred) > 0 {
		err = errOutOfTurn
	}
	if err == nil {
		err = c.rename(unfinishedName, fileName(t.number))
	}
	if err != nil {
		c.Abort()
		return fmt.Errorf("commit checkpoint: %w", err)
	}
	d.file.Close()
	c.unfinished = nil
	c.extend(t, d.length)
	return nil
}

func (c *Chain) setLatest(t trailer) {
	c.latest = t
	c.published.Store(&t)
}

// extend notes that a file has joined the chain.
func (c *Chain) extend(t trailer, bytes int64) {
	if t.number != c.latest.number {
		c.beforeLast = Prefix{c.latest.Cursor, c.bytes}
	}
	c.setLatest(t)
	c.bytes = c.beforeLast.Bytes + bytes
	if t.base == t.number {
		c.beforeLast, c.bytes, c.discarded = Prefix{}, bytes, false
		c.findGarbage()
	}
}

// Discard has the chain freed as the next base needs its room, so that no other program gets that first.
// Until that is committed the folder is damaged, and a restart will find it so, since the base goes first.
func (c *Chain) Discard() {
	c.setLatest(trailer{number: c.latest.number, base: c.latest.number + 1})
	c.bytes, c.beforeLast = 0, Prefix{}
	c.discarded = true
	c.findGarbage()
	c.Sweep()
}

// seal gives the unfinished file its trailer, and makes its contents durable.
func (c *Chain) seal(m Meta) (trailer, error) {
	if len(m.Cursor) > maxCursorBytes {
		return trailer{}, fmt.Errorf("a cursor of %d bytes is too large", len(m.Cursor))
	}
	d, before := c.unfinished, c.newest()
	m.Cursor = slices.Clone(m.Cursor)
	t := trailer{Meta: m, number: before.number + 1, base: before.base, lastSum: d.sum}
	if d.base {
		t.base = t.number
	}
	if d.replaces {
		t.number = before.number
	}
	if err := d.write(t.encode()); err != nil {
		return t, err
	}
	return t, d.file.Sync()
}

// rename moves a sealed file, durably.
func (c *Chain) rename(from, to string) error {
	if err := c.fs.Rename(from, to); err != nil {
		return err
	}
	err := c.fs.SyncDir()
	if replaced := to == fileName(c.latest.number); err != nil && !replaced {
		// A crash may bring the file back, so it must stay whole. It is then a
		// true checkpoint; otherwise the next Commit takes its name.
		_ = c.fs.Remove(to)
	}
	return err
}

// Abort abandons all files that are not yet part of the chain.
func (c *Chain) Abort() {
	c.dropUnfinished()
	for _, f := range c.deferred {
		_ = c.remove(f.name()) // or else the next of its number, or a restart, does
	}
	c.deferred = nil
}

func (c *Chain) dropUnfinished() {
	if c.unfinished != nil {
		c.unfinished.file.Close()
		c.unfinished = nil
		if c.discarded && c.fs.Rename(unfinishedName, fileName(0)) == nil { // No chain has that number.
			c.findGarbage() // It keeps its room for the next attempt.
			c.sweepFor(0)
			return
		}
		_ = c.remove(unfinishedName) // or else the next Begin replaces it
		c.SweepAll()
	}
}

// removeStrays removes every checkpoint file that is not part of the chain.
func (c *Chain) removeStrays() error {
	names, err := c.fs.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, unfinishedName) {
		err = c.remove(unfinishedName)
	}
	for _, number := range vfs.Numbers(names, deferredPrefix) {
		err = errors.Join(err, c.remove(vfs.NumberedName(deferredPrefix, number)))
	}
	for _, number := range vfs.Numbers(names, filePrefix) {
		if number < max(c.latest.base, 1) || number > c.latest.number {
			err = errors.Join(err, c.remove(fileName(number)))
		}
	}
	return err
}

// remove frees a file's space a step at a time. Freeing gigabytes in one call would hold up
// the file system's journal, and so the log.
func (c *Chain) remove(name string) error {
	for {
		if left, err := vfs.Shrink(c.fs, name); left == 0 || err != nil {
			return err
		}
	}
}
