package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// DamagedName is a copy of the last segment found corrupt, kept for the operator.
const DamagedName = "damaged-log"

// Damage is the error by which Replay's visitor refuses a record. The log is
// cut before that record, and the text is reported as the reason.
type Damage string

func (d Damage) Error() string { return string(d) }

// A Recovery is a log being read after a restart. It alters nothing until Resume.
type Recovery struct {
	// Damage says, in sentences, what was found corrupt or missing.
	Damage []string

	log      *Log
	files    []*found // by number
	head     int      // in files, the newest with an opening; -1 if none
	newest   uint64   // the segment that the pointer names
	chain    []*found // what was replayed
	evidence *found
	ballot   State // the highest term seen, and the vote in it
}

// Inspect finds the log in a folder, which may be empty. It refuses another
// owner's log and an unknown format. segmentBytes may be 0 for the default.
func Inspect(fs vfs.FS, owner Owner, segmentBytes int64) (*Recovery, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	l := &Log{fs: fs, owner: owner, filing: make(queue.IOLock, 1), claiming: make(queue.IOLock, 1), segmentBytes: cmp.Or(max(segmentBytes, 0), DefaultSegmentBytes)}
	for _, number := range vfs.Numbers(names, sparePrefix) {
		s := spare{name: vfs.NumberedName(sparePrefix, number)}
		if s.size, err = vfs.SizeOf(fs, s.name); err != nil {
			return nil, err
		}
		l.pool.put(s)
		l.pool.named = number
	}
	numbers := vfs.Numbers(names, segmentPrefix)
	r := &Recovery{log: l, files: make([]*found, len(numbers)), head: -1}
	for _, number := range vfs.Numbers(names, pointerPrefix) {
		r.newest, l.pointer = number, vfs.NumberedName(pointerPrefix, number)
	}
	for i, number := range slices.Backward(numbers) {
		if r.files[i], err = examine(fs, number, owner, r.head < 0); err != nil {
			return nil, fmt.Errorf("log file %s: %w", segmentName(number), err)
		}
		if r.head < 0 && r.files[i].opening != nil {
			r.head = i
		}
	}
	return r, nil
}

// Erase removes all the files of a closed log, durably.
func Erase(fs vfs.FS) error {
	names, err := fs.List()
	for _, prefix := range []string{sparePrefix, segmentPrefix, pointerPrefix} {
		for _, number := range vfs.Numbers(names, prefix) {
			err = errors.Join(err, fs.Remove(vfs.NumberedName(prefix, number)))
		}
	}
	return errors.Join(err, fs.SyncDir())
}

// Exists reports whether any segment has a readable beginning.
func (r *Recovery) Exists() bool { return r.head >= 0 }

// Owned reports whether any segment confirmed the owner given to Inspect.
func (r *Recovery) Owned() bool {
	return slices.ContainsFunc(r.files, func(f *found) bool { return f.intact })
}

// Ballot returns the highest term that Replay could read anywhere, even beyond
// damage, and the vote cast in it.
func (r *Recovery) Ballot() (term, vote uint64) { return r.ballot.Term, r.ballot.Vote }

func (r *Recovery) noteBallot(s State) {
	if s.Term > r.ballot.Term || s.Term == r.ballot.Term && s.Vote != 0 {
		r.ballot = s
	}
}

func (r *Recovery) report(evidence *found, format string, args ...any) {
	r.Damage = append(r.Damage, fmt.Sprintf(format, args...))
	r.evidence = cmp.Or(evidence, r.evidence)
}

// Replay streams the longest trustworthy prefix of the log to visit, which may
// keep the entries. It skips segments that a checkpoint at index covered makes
// needless, so the first record is a Reset at or below covered, and later ones
// may replace entries from before it. Damage is reported, not returned.
func (r *Recovery) Replay(covered uint64, visit func(Record) error) error {
	if err := r.checkUnopened(); err != nil {
		return err
	}
	r.checkNewest()
	r.checkSizes()
	r.findChain(covered)
	for i, f := range r.chain {
		whole, err := r.replaySegment(i, func(record Record) error {
			if record.State != nil {
				r.noteBallot(*record.State)
			}
			return visit(record)
		})
		if err != nil {
			return fmt.Errorf("log file %s: %w", segmentName(f.number), err)
		}
		if !whole {
			r.chain = r.chain[:i+1]
			break
		}
	}
	if len(r.Damage) == 0 {
		return nil
	}
	// Terms only rise, and each opening repeats the last, so older files add nothing.
	for _, f := range r.files[max(r.head, 0):] {
		if _, err := f.salvage(r.log.fs, headerBytes, r.noteBallot); err != nil {
			return err
		}
	}
	return nil
}

// checkUnopened makes sure that the files after the head never held synced data.
func (r *Recovery) checkUnopened() error {
	for i := r.head + 1; i < len(r.files); i++ {
		f := r.files[i]
		if i > 0 && r.files[i-1].number != f.number-1 {
			r.report(nil, "The log file %s is missing.", segmentName(f.number-1))
		}
		synced, err := f.salvage(r.log.fs, headerBytes, func(State) {})
		if err != nil {
			return err
		}
		if !f.intact || f.corrupt || synced > headerBytes {
			r.report(f, "The beginning of the log file %s is corrupt.", segmentName(f.number))
		}
	}
	return nil
}

// checkSizes tells a file that has been cut short from a torn write. Before the head, the next
// opening says what a segment must hold, and the rest of it may have been given up.
func (r *Recovery) checkSizes() {
	for _, f := range r.files[max(r.head, 0):] {
		if f.size < f.recorded {
			r.report(f, "The log file %s has been cut from %d bytes to %d.", segmentName(f.number), f.recorded, f.size)
		}
	}
}

// findChain follows the openings back from the head to one that the checkpoint
// covers. At a broken link it gives up what came after, and tries from further back.
func (r *Recovery) findChain(covered uint64) {
	var wanted uint64
	for _, f := range slices.Backward(r.files[:r.head+1]) {
		if len(r.chain) > 0 {
			if f.number > wanted {
				continue // cut off by an earlier recovery
			}
			if f.number < wanted {
				r.report(nil, "The log file %s is missing.", segmentName(wanted))
				r.chain = nil
			} else if f.opening == nil {
				r.report(f, "The beginning of the log file %s is corrupt.", segmentName(wanted))
				r.chain = nil
			}
		}
		if f.opening == nil {
			continue
		}
		r.chain, wanted = append(r.chain, f), f.opening.previous
		if f.after <= covered {
			slices.Reverse(r.chain)
			return
		}
	}
	if n := len(r.chain); n > 0 {
		r.report(nil, "Entries %d to %d are in neither a checkpoint nor the log.", covered+1, r.chain[n-1].after)
	}
	r.chain = nil
}

// replaySegment replays r.chain[i], and reports whether all that was synced was there.
func (r *Recovery) replaySegment(i int, visit func(Record) error) (whole bool, err error) {
	f, newest := r.chain[i], i == len(r.chain)-1
	first := Record{State: &f.opening.state}
	if i == 0 {
		first.Reset = &f.opening.last
	}
	if err := visit(first); err != nil {
		return false, err
	}
	synced := f.size
	if !newest {
		synced = r.chain[i+1].opening.previousLength
	}
	err = f.records(r.log.fs, synced, visit)
	if damage, ok := errors.AsType[Damage](err); ok {
		r.report(f, "The log file %s is unusable from byte %d: %s.", segmentName(f.number), f.length, damage)
		return false, nil
	}
	if err == nil && newest {
		// Sectors that seem lost are a torn write, unless a later frame says that they were synced.
		synced, err = f.salvage(r.log.fs, f.length, func(State) {})
	}
	whole = f.length >= synced && !f.corrupt
	if err == nil && !whole {
		r.report(f, "The log file %s is corrupt at byte %d.", segmentName(f.number), f.length)
	}
	return whole, err
}

// A Resumption says how the log goes on after Replay.
type Resumption struct {
	State State
	// Last is the last entry replayed or, with Reset, the position to continue after.
	Last  Position
	Reset bool
}

// Resume makes the outcome of recovery durable and returns the log, ready to
// write. It always starts a new segment, whose opening at one stroke records the
// state and cuts off any torn or damaged frames; only then does it tidy up.
// After vfs.ErrFull it may be called again.
func (r *Recovery) Resume(how Resumption) (*Log, error) {
	l := r.log
	l.filing.Lock()
	defer l.filing.Unlock()
	if err := l.Failed(); err != nil || l.resumed {
		return l, err
	}
	if l.active == nil {
		if err := r.freeUnusedEnds(); err != nil {
			return nil, l.failUnlessFull(err)
		}
		if err := r.beginSegment(how); err != nil {
			return nil, l.failUnlessFull(err)
		}
	}
	if err := l.Sync(); err != nil {
		return nil, err
	}
	if err := r.tidy(); err != nil {
		return nil, l.failUnlessFull(err)
	}
	l.resumed = true
	return l, nil
}

// Postpone returns the log before Resume. Its Write first calls resume, until that has succeeded,
// and its other methods leave the segments as they are until then.
func (r *Recovery) Postpone(resume func() error) *Log {
	r.log.beforeWrite = resume
	return r.log
}

func (r *Recovery) beginSegment(how Resumption) error {
	l := r.log
	l.last, l.state, l.live = how.Last, how.State, nil
	if err := r.reclaimUnopened(); err != nil {
		return err
	}
	o := opening{last: how.Last, state: how.State}
	if how.Reset {
		r.chain = nil
	}
	for _, f := range r.chain {
		l.live = append(l.live, f.segment)
		o.previous, o.previousLength = f.number, f.length
	}
	// A missing segment's number is not used again: until the opening is durable, the gap is what shows the damage.
	r.newest = max(r.newest, r.lastNumber())
	if l.made == nil {
		l.nextNumber = r.newest + 1
		if err := l.point(r.newest); err != nil {
			return err
		}
	}
	l.claiming.Lock()
	defer l.claiming.Unlock()
	if err := l.makeReady(min(firstSegmentBytes, l.segmentBytes), true); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begin(l.ready, o)
	l.ready = nil
	return nil
}

// freeUnusedEnds gives a disk that is nearly full the room that finished segments never used. That is enough to log a delete.
func (r *Recovery) freeUnusedEnds() error {
	if len(r.Damage) > 0 || len(r.chain) == 0 || r.log.fs.Free() >= r.log.segmentBytes {
		return nil
	}
	for _, f := range r.chain[:len(r.chain)-1] {
		if err := f.cutToLength(r.log.fs); err != nil {
			return err
		}
	}
	return nil
}

// cutToLength is only for a segment whose successor has a durable opening.
func (s *segment) cutToLength(fs vfs.FS) error {
	file, err := fs.Open(segmentName(s.number))
	if err != nil {
		return err
	}
	defer file.Close()
	s.size = s.length
	return file.Truncate(s.length)
}

// reclaimUnopened pools the files after the head, so that a full disk has room
// to resume. It goes newest first, because a gap would look like damage.
func (r *Recovery) reclaimUnopened() error {
	for n := len(r.files) - 1; n > r.head && len(r.Damage) == 0; n-- {
		r.newest = r.files[n].number - 1
		if err := r.log.point(r.newest); err != nil {
			return err
		}
		if err := r.log.retire(r.files[n].segment); err != nil {
			return err
		}
		if err := r.log.fs.SyncDir(); err != nil {
			return err
		}
		r.files = r.files[:n]
	}
	return nil
}

// tidy gives up the files and bytes that are no longer part of the log.
func (r *Recovery) tidy() error {
	l := r.log
	if r.evidence != nil && copyFile(l.fs, r.evidence, DamagedName) != nil {
		_ = l.fs.Remove(DamagedName) // the copy is a courtesy, not worth refusing to start for
	}
	l.poolBytes = maxPoolSegments * l.segmentBytes
	for _, f := range r.files {
		if !slices.Contains(r.chain, f) {
			l.released = append(l.released, f.segment)
		}
	}
	r.evidence, r.files = nil, nil // in case this is tried again
	if err := l.recycle(); err != nil || len(r.chain) == 0 {
		return err
	}
	// Otherwise every restart would strand most of a segment until the next checkpoint.
	return l.live[len(r.chain)-1].cutToLength(l.fs)
}

func copyFile(fs vfs.FS, f *found, name string) error {
	from, err := fs.Open(segmentName(f.number))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := fs.Create(name)
	if err != nil {
		return err
	}
	defer to.Close()
	_, err = io.Copy(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, f.size))
	return err
}
