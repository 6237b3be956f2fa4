package wal

import "github.com/quarrystone/steadyhand/internal/storage/vfs"

// A file system records the first write to each block in its own journal. So on ext4 a sync in new space is about six writes
// to the disk, and one in used space two. A busy log in new space passes the 3,000 a second that a cloud disk allows, and then
// stands still for a part of every ration. Writing zeros over the next segment, in large pieces, makes it used space.
// See journal/new-space.md.

// Unfilled reports whether the next segment has space that has never been written. Any goroutine may call it.
func (l *Log) Unfilled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ready != nil && l.ready.blankFrom < l.ready.blankTo
}

// Fill writes up to so many bytes of that space, and waits for the disk to take them. It only saves time, so a caller may
// leave it out while the disk has no bandwidth to spare. Any goroutine may call it. Errors are as for Write.
func (l *Log) Fill(bytes int) error {
	l.claiming.Lock()
	defer l.claiming.Unlock()
	l.mu.Lock()
	next := l.ready
	if next == nil || next.blankFrom >= next.blankTo {
		l.mu.Unlock()
		return nil
	}
	from, to := next.blankFrom, min(next.blankFrom+int64(bytes), next.blankTo)
	next.blankFrom = to
	l.mu.Unlock()
	if err := vfs.WriteZeros(next.file, from, to); err != nil {
		return l.failUnlessFull(err)
	}
	return l.failUnlessFull(next.file.Flush())
}
