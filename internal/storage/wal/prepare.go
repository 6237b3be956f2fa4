package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	segmentPrefix = "log-"
	sparePrefix   = "spare-"

	// maxPoolSegments caps the pool, in full-sized segments, however much was in use.
	maxPoolSegments = 32
	// cacheStepBytes is how much new space one Prepare gets memory for.
	cacheStepBytes = 8 << 20
)

func segmentName(number uint64) string { return vfs.NumberedName(segmentPrefix, number) }

// A pool is the files that wait to be used again. Their contents mean nothing.
type pool struct {
	spares []spare // smallest first
	named  uint64  // the highest number in a spare's name
}

type spare struct {
	name string
	size int64
}

func (p *pool) newName() string {
	p.named++
	return vfs.NumberedName(sparePrefix, p.named)
}

func (p *pool) put(s spare) {
	p.spares = append(p.spares, s)
	slices.SortStableFunc(p.spares, func(a, b spare) int { return cmp.Compare(a.size, b.size) })
}

func (p *pool) bytes() (total int64) {
	for _, s := range p.spares {
		total += s.size
	}
	return total
}

// Prepare does the log's slow chores: it recycles released segments and keeps
// the next segment ready, so that Write need not. Call it often, from a
// goroutine of its own; with nothing to do it does no I/O. Errors are as for Write.
func (l *Log) Prepare() error {
	l.filing.Lock()
	defer l.filing.Unlock()
	if err := l.Failed(); err != nil || !l.resumed {
		return err
	}
	if err := l.recycle(); err != nil {
		return l.failUnlessFull(err)
	}
	if err := l.trimPool(); err != nil {
		return l.failUnlessFull(err)
	}
	if err := l.makeReady(l.nextSize(), false); err != nil {
		return l.failUnlessFull(err)
	}
	l.cacheAhead()
	return nil
}

// A span is a part of a file.
type span struct {
	name     string
	from, to int64
}

// cacheAhead spares Write the first touch of memory, which in a virtual machine can take 10 ms for
// a megabyte. New space is known to hold zeros, so caching it reads nothing from the disk. Old space is cached
// only where the kernel's pages are larger than the log's.
func (l *Log) cacheAhead() {
	s := &l.uncached
	if s.from == s.to {
		return
	}
	next := min(s.from+cacheStepBytes, s.to)
	l.fs.Cache(s.name, s.from, next)
	s.from = next
}

// nextSize grows with the log, so that a quiet replica stays small.
func (l *Log) nextSize() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var written int64
	for _, s := range l.live {
		written += s.length
	}
	return min(max(4*written, firstSegmentBytes), cmp.Or(l.fittedBytes, l.segmentBytes))
}

// Fit keeps new segments small beside a disk of so many bytes. It returns the most that segments
// take beyond the entries that are needed: the start of the oldest, the end of the newest, and the next.
func (l *Log) Fit(diskBytes int64) (slack int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fittedBytes = min(max(diskBytes/64, firstSegmentBytes), l.segmentBytes)
	return 3 * l.fittedBytes
}

// Owns reports whether a file is one of the log's, whose space it will give up or use again.
func Owns(name string) bool {
	return IsSegment(name) || strings.HasPrefix(name, sparePrefix)
}

// IsSegment reports whether a file holds a part of the log.
func IsSegment(name string) bool { return strings.HasPrefix(name, segmentPrefix) }

// recycle moves released segments to the pool.
func (l *Log) recycle() error {
	l.mu.Lock()
	released := l.released
	l.mu.Unlock()
	if len(released) == 0 {
		return nil
	}
	for _, s := range released {
		if err := l.retire(s); err != nil {
			return err
		}
		l.mu.Lock()
		l.released = l.released[1:]
		l.mu.Unlock()
	}
	return l.fs.SyncDir()
}

// trimPool takes one step towards the pool's limit.
func (l *Log) trimPool() error {
	l.mu.Lock()
	limit := min(l.poolBytes, maxPoolSegments*l.segmentBytes)
	l.mu.Unlock()
	if limit == 0 || l.pool.bytes() <= limit { // until a Release, there is nothing to go by
		return nil
	}
	return l.shrinkPool()
}

// shrinkPool frees a little of the smallest spare.
func (l *Log) shrinkPool() error {
	smallest := &l.pool.spares[0]
	left, err := vfs.Shrink(l.fs, smallest.name)
	if unlessMissing(err) != nil {
		return err
	}
	if smallest.size = left; left == 0 {
		l.pool.spares = l.pool.spares[1:]
	}
	return nil
}

// Room returns the folder's free space, counting what Yield would give up. It may wait for Prepare.
func (l *Log) Room() int64 {
	l.filing.Lock()
	defer l.filing.Unlock()
	free, unused := l.fs.Free(), l.pool.bytes()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.released {
		unused += s.size
	}
	return max(free, free+unused) // the sum may overflow
}

// Crowded reports whether the folder lacks the free space for another file to grow by bytes, and for the log's next segments.
// Any goroutine may call it.
func (l *Log) Crowded(bytes int64) bool { return l.fs.Free() < bytes+2*l.segmentBytes }

// Yield gives up spare and released segments, a step at a time, until the folder is not Crowded or none is left. Any goroutine may call it.
func (l *Log) Yield(bytes int64) {
	if !l.Crowded(bytes) {
		return
	}
	l.filing.Lock()
	defer l.filing.Unlock()
	if l.resumed && l.Failed() == nil {
		_ = l.failUnlessFull(l.recycle()) // The next base may follow the last sooner than a Prepare does.
	}
	for len(l.pool.spares) > 0 && l.Crowded(bytes) {
		if l.shrinkPool() != nil {
			return
		}
	}
}

// retire moves a released segment to the pool, unless it is damaged or another program has removed it.
func (l *Log) retire(s segment) (err error) {
	l.mu.Lock()
	condemned := slices.Contains(l.condemned, s.number)
	l.condemned = slices.DeleteFunc(l.condemned, func(number uint64) bool { return number < s.number })
	l.mu.Unlock()
	if condemned {
		err = l.fs.Remove(segmentName(s.number))
	} else {
		name := l.pool.newName()
		if err = l.fs.Rename(segmentName(s.number), name); err == nil {
			l.pool.put(spare{name, s.size})
		}
	}
	return unlessMissing(err)
}

// unlessMissing is for a file whose contents are no longer needed.
func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// takeReady returns the next segment, of at least size bytes, or nil if none is
// ready. If urgent it makes one, unless Prepare is busy.
func (l *Log) takeReady(size int64, urgent bool) (*tip, error) {
	if urgent && l.filing.TryLock() {
		err := l.makeReady(l.nextSize(), true)
		l.filing.Unlock()
		if err != nil {
			return nil, err
		}
	}
	l.claiming.Lock()
	defer l.claiming.Unlock()
	l.mu.Lock()
	next := l.ready
	l.mu.Unlock()
	if next == nil {
		return nil, nil
	}
	if err := next.stretch(size); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ready = nil
	return next, nil
}

// makeReady sees that a segment is ready. The caller holds l.filing.
func (l *Log) makeReady(size int64, urgent bool) error {
	l.mu.Lock()
	ready := l.ready != nil
	l.mu.Unlock()
	if ready {
		return nil
	}
	if l.made == nil {
		if err := l.makeSegment(size, urgent); err != nil {
			return err
		}
	}
	if err := l.point(l.made.number); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ready, l.made = l.made, nil
	return nil
}

// makeSegment makes the next segment from the largest spare or else a new file, grown to size if
// there is room. The file gets a segment's name only once its header is durable, so a bad header
// is always damage.
func (l *Log) makeSegment(size int64, urgent bool) error {
	file, err := l.openSpare()
	if err != nil {
		return err
	}
	s := &l.pool.spares[len(l.pool.spares)-1]
	if s.size, err = file.Size(); err != nil { // Another program may have cut it.
		file.Close()
		return err
	}
	t := &tip{file: file, salt: l.fs.Salt(), end: headerBytes}
	t.segment = segment{number: l.nextNumber, length: headerBytes, size: s.size}
	err = t.format(l.owner, size, urgent)
	grown := span{segmentName(t.number), s.size, t.size}
	t.blankFrom, t.blankTo = max(grown.from&^(vfs.PageBytes-1), vfs.PageBytes), grown.to
	if kernelPageBytes > vfs.PageBytes {
		grown.from = 0
	}
	s.size = t.size
	if err == nil {
		err = l.fs.Rename(s.name, segmentName(t.number))
	}
	if err == nil {
		l.pool.spares = l.pool.spares[:len(l.pool.spares)-1]
		l.nextNumber++
		err = l.fs.SyncDir()
	}
	if err != nil {
		file.Close()
		return err
	}
	l.made = t
	l.uncached = grown
	return nil
}

// openSpare opens the pool's last file, first adding an empty one if there is none.
func (l *Log) openSpare() (vfs.File, error) {
	for n := len(l.pool.spares); n > 0; n-- {
		if file, err := l.fs.Open(l.pool.spares[n-1].name); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
		l.pool.spares = l.pool.spares[:n-1]
	}
	name := l.pool.newName()
	file, err := l.fs.Create(name)
	if err == nil {
		l.pool.put(spare{name: name})
	}
	return file, err
}

// format sizes the file and gives it a durable header. On a full disk, a file too small to be
// useful is stretched only if somebody is waiting.
func (t *tip) format(owner Owner, size int64, urgent bool) error {
	const leastBytes = headerBytes + openingBytes + frameHeaderBytes
	err := t.stretch(max(size, leastBytes))
	if errors.Is(err, vfs.ErrFull) && (urgent || t.size >= leastBytes) {
		err = t.stretch(leastBytes)
	}
	if err != nil {
		return err
	}
	if _, err := t.writePages(t.header(owner, t.size), 0); err != nil {
		return err
	}
	t.recorded = t.size
	return t.file.Sync()
}

func (t *tip) header(owner Owner, size int64) []byte {
	return header{number: t.number, salt: t.salt, owner: owner, size: size}.encode()
}
