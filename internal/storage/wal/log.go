// Package wal is the write-ahead log: checksummed records in a chain of
// preallocated, recycled segment files. A group commit costs one sync, even
// when it starts a new segment. Nothing here starts a goroutine.
//
// A Log comes from Inspect, Replay and Resume, in that order.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// DefaultSegmentBytes is the size that segments grow to under load.
	DefaultSegmentBytes = 64 << 20
	// firstSegmentBytes is the size that they start from.
	firstSegmentBytes = 1 << 20
	// flushBytes is how much a Write gathers before handing it to the kernel.
	flushBytes = 1 << 20
	// maxKeptBufferBytes keeps one huge record from pinning its memory.
	maxKeptBufferBytes = 16 << 20
)

// ErrClosed is returned by every call after Close.
var ErrClosed = errors.New("the log is closed")

// State is what a replica must remember besides its entries.
type State struct {
	Term, Vote uint64
	// Commit refers to the log as of the record that carries it.
	Commit uint64
	// NoKnownLoss says that this disk is not known to have lost anything. It is false
	// on a new disk, and after damage, until the replica has caught up.
	NoKnownLoss bool
	// OnlyFoundingVote says that NoKnownLoss rests only on a vote to found the cluster, which may have
	// come after the others had founded it.
	OnlyFoundingVote bool
}

// Position identifies an entry.
type Position struct{ Index, Term uint64 }

// PositionOf returns e's position.
func PositionOf(e *raftpb.Entry) Position { return Position{e.GetIndex(), e.GetTerm()} }

// A Record is one atomic change. Its parts are optional, and apply in this order.
type Record struct {
	// Reset drops every entry. The log continues after this position, which a
	// durable checkpoint must cover.
	Reset *Position
	// Entries are consecutive, and replace any at or after the first one's index.
	Entries []*raftpb.Entry
	State   *State
}

// Owner says whose log this is. Every segment repeats it.
type Owner struct{ ClusterID, MemberID uint64 }

// An OwnerError is the refusal of somebody else's log.
type OwnerError struct{ Found, Wanted Owner }

func (e *OwnerError) Error() string {
	return fmt.Sprintf("it belongs to replica %x of cluster %x, not to replica %x of cluster %x",
		e.Found.MemberID, e.Found.ClusterID, e.Wanted.MemberID, e.Wanted.ClusterID)
}

// A segment is a file that is part of the log.
type segment struct {
	number uint64
	after  uint64 // the log's last index when the segment began
	length int64  // bytes known to be durable
	size   int64  // of the file
}

// A tip is a segment that is open for writing, or ready to be.
type tip struct {
	segment
	file     vfs.File
	salt     uint64
	end      int64 // where the next frame goes
	recorded int64 // the size in its header
	// Fill has yet to write this part. Log.mu guards it.
	blankFrom, blankTo int64
}

// A Log takes Write, Sync and Close from one goroutine at a time. Release and
// Prepare may be called from any other.
//
// A segment is wholly durable before the next is written to, so only the newest
// can be torn, and Sync has only ever one file to sync.
type Log struct {
	fs           vfs.FS
	owner        Owner
	segmentBytes int64

	// These belong to the writer.
	beforeWrite func() error // see Postpone
	active      *tip         // nil until Resume
	last        Position
	state       State
	encoder     recordEncoder
	pages       pages // of the active segment

	// filing is held, across I/O, by whoever creates, renames or removes files.
	// The writer never waits for it.
	filing     queue.IOLock
	resumed    bool
	nextNumber uint64
	pool       pool
	pointer    string // its name, if there is one
	made       *tip   // the next segment, until the pointer names it
	uncached   span   // the new space of the segment last made, as far as it has no memory yet

	// claiming is held, across I/O, by whoever writes to the ready segment or takes it. It comes after filing.
	claiming queue.IOLock

	leave atomic.Uint64 // a segment that the writer must leave at its next write, since a Scrubber has found damage

	mu          sync.Mutex // never held across I/O
	live        []segment  // oldest first, each with a durable opening
	released    []segment  // to be moved to the pool
	condemned   []uint64   // segments that a Scrubber has found damaged, until they are removed
	poolBytes   int64      // the most that the pool may keep
	fittedBytes int64      // see Fit
	ready       *tip
	failure     error
}

// Write appends records, which are durable after the next Sync. vfs.ErrFull
// means that nothing was written and the call may be repeated later. Any other
// error is permanent. Write keeps no reference to its argument.
func (l *Log) Write(records []Record) error {
	if err := l.Failed(); err != nil || len(records) == 0 {
		return err
	}
	if l.beforeWrite != nil {
		if err := l.beforeWrite(); err != nil {
			return l.failUnlessFull(err)
		}
		l.beforeWrite = nil
	}
	bytes, err := l.measure(records)
	if err != nil {
		return l.fail(err)
	}
	if err := l.flush(); err != nil {
		return err
	}
	if err := l.makeRoom(bytes); err != nil {
		return l.failUnlessFull(err)
	}
	for i, r := range records {
		parts := l.encoder.encode(r)
		l.pages.addFrame(l.active, parts...)
		clear(parts)
		l.track(r)
		if err == nil && (l.pages.unwritten() >= flushBytes || i == len(records)-1) {
			err = l.flush()
		}
	}
	if errors.Is(err, vfs.ErrFull) {
		return nil // Some may be in the file already, so they are all taken, and the rest wait in the buffer.
	}
	return err
}

// measure returns the space that records need, and refuses those that would leave a gap.
func (l *Log) measure(records []Record) (bytes int64, err error) {
	last := l.last.Index
	for _, r := range records {
		if r.Reset != nil {
			last = r.Reset.Index
		}
		for i, e := range r.Entries {
			index := e.GetIndex()
			if replaces := i == 0 && 0 < index && index <= last; !replaces && index != last+1 {
				return 0, fmt.Errorf("entry %d cannot follow entry %d", index, last)
			}
			last = index
		}
		bytes += maxFrameBytes(recordBytes(r))
	}
	return bytes, nil
}

// track keeps what the next segment's opening will have to say.
func (l *Log) track(r Record) {
	if r.Reset != nil {
		l.last = *r.Reset
	}
	if n := len(r.Entries); n > 0 {
		l.last = PositionOf(r.Entries[n-1])
	}
	if r.State != nil {
		l.state = *r.State
	}
	// Repeated later, a commit index must not come to cover entries written since.
	l.state.Commit = min(l.state.Commit, l.last.Index)
}

// flush keeps the buffer if the disk is full. Where files are copied on write, as on btrfs, that
// can be so even within space that was allocated.
func (l *Log) flush() error {
	return l.failUnlessFull(l.pages.writeFrames(l.active))
}

// makeRoom reserves space for that many bytes of frames and a mark. It moves to
// a new segment a little early, at a moment when nothing is unsynced; when it
// cannot move without an extra sync, it stretches the active segment instead.
func (l *Log) makeRoom(bytes int64) error {
	a := l.active
	bytes += frameHeaderBytes
	slack := a.size / 16
	if a.end+bytes+slack <= a.size && l.leave.Load() != a.number {
		return nil
	}
	if a.end >= 2*l.segmentBytes { // a caller that rarely syncs must still get new segments
		if err := l.Sync(); err != nil {
			return err
		}
	}
	if a.end == a.length {
		next, err := l.takeReady(headerBytes+openingBytes+bytes, a.end+bytes > l.segmentBytes)
		if next != nil {
			l.begin(next, opening{a.number, a.end, l.last, l.state})
			return a.file.Close()
		}
		if err != nil && !errors.Is(err, vfs.ErrFull) {
			return err
		}
	}
	if a.end+bytes <= a.size {
		return nil
	}
	err := a.stretch(a.end + bytes + slack)
	if errors.Is(err, vfs.ErrFull) {
		err = a.stretch(a.end + bytes)
	}
	return err
}

func (t *tip) stretch(size int64) error {
	if size <= t.size {
		return nil
	}
	if err := t.file.Allocate(size); err != nil {
		return err
	}
	t.size = size
	return nil
}

// begin makes next the active segment, and buffers its opening.
func (l *Log) begin(next *tip, o opening) {
	l.active, next.after = next, o.last.Index
	l.pages.begin(next.header(l.owner, next.recorded))
	l.pages.addFrame(next, appendOpening(nil, o))
}

// Sync makes all that was written durable. vfs.ErrFull means that the kernel has yet to take it all,
// and the call may be repeated. After any other failure every later call fails: the kernel may have
// dropped the data, and would call a retry a success.
func (l *Log) Sync() error {
	a := l.active
	if err := l.Failed(); err != nil || a == nil {
		return err
	}
	if err := l.flush(); err != nil || a.end == a.length {
		return err
	}
	if err := a.file.Sync(); err != nil {
		return l.fail(err)
	}
	a.length = a.end
	err := l.pages.writeMark(a)
	if err == nil && a.size > a.recorded {
		err = l.pages.recordSize(a, l.owner)
	}
	if err != nil && !errors.Is(err, vfs.ErrFull) { // A crash could lose these two as well.
		return l.fail(err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.live); n > 0 && l.live[n-1].number == a.number {
		l.live = l.live[:n-1]
	}
	l.live = append(l.live, a.segment)
	return nil
}

// Release says that a durable checkpoint covers the entries up to index. It does
// no I/O: a later Prepare recycles the segments that are no longer needed.
func (l *Log) Release(index uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := len(l.live) - 1; i > 0; i-- {
		if l.live[i].after > index {
			continue
		}
		l.poolBytes = 0
		for _, s := range l.live {
			l.poolBytes += s.size
		}
		l.released = append(l.released, l.live[:i]...)
		l.live = l.live[i:]
		break
	}
	return l.failure
}

// Close syncs the log, unless it has failed, and closes its files.
func (l *Log) Close() error {
	l.filing.Lock()
	defer l.filing.Unlock()
	err := l.Sync()
	if errors.Is(err, ErrClosed) {
		return err
	}
	if err == nil && l.active != nil {
		err = l.active.file.Sync() // the last mark
	}
	l.claiming.Lock()
	defer l.claiming.Unlock()
	l.mu.Lock()
	ready := cmp.Or(l.ready, l.made)
	l.ready, l.made, l.failure = nil, nil, ErrClosed
	l.mu.Unlock()
	if ready != nil {
		ready.file.Close()
	}
	if l.active == nil {
		return err
	}
	return errors.Join(err, l.active.file.Close())
}

// Failed returns the error that has ended the log, if one has. Any goroutine may call it.
func (l *Log) Failed() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// fail makes err permanent, and so hides any vfs.ErrFull, which invites a retry.
func (l *Log) fail(err error) error {
	if errors.Is(err, vfs.ErrFull) {
		err = errors.New(err.Error())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		l.failure = fmt.Errorf("the log has failed: %w", err)
	}
	return l.failure
}

func (l *Log) failUnlessFull(err error) error {
	if err == nil || errors.Is(err, vfs.ErrFull) {
		return err
	}
	return l.fail(err)
}
