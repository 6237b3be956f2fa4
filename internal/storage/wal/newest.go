package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// Without its newest segments, a log would pass for what it was before they began. So an empty
// file beside them, the pointer, is named after the newest. It moves to a segment once that has
// its name and before it is used, and moves back before an unused one is given up.
const (
	pointerPrefix = "newest-log-"
	// pointerFormat is the first format whose segments are never without a pointer.
	pointerFormat = 3
)

// point makes the pointer name a segment, durably. The caller holds l.filing.
func (l *Log) point(number uint64) error {
	name := vfs.NumberedName(pointerPrefix, number)
	if l.pointer == name {
		return nil
	}
	err := fs.ErrNotExist
	if l.pointer != "" {
		err = l.fs.Rename(l.pointer, name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		var file vfs.File
		if file, err = l.fs.Create(name); err == nil {
			file.Close()
		}
	}
	if err != nil {
		return err
	}
	l.pointer = name
	return l.fs.SyncDir()
}

// lastNumber is that of the last file, or 0 if there is none.
func (r *Recovery) lastNumber() uint64 {
	if len(r.files) == 0 {
		return 0
	}
	return r.files[len(r.files)-1].number
}

// checkNewest makes sure that no segment came after the last one found, and leaves in r.newest
// the highest number that one may have had.
func (r *Recovery) checkNewest() {
	last := r.lastNumber()
	switch {
	case r.newest > last:
		r.report(nil, "The log file %s is missing.", segmentName(r.newest))
	case r.log.pointer == "" && slices.ContainsFunc(r.files, func(f *found) bool { return f.format >= pointerFormat }):
		r.report(nil, "The file %sN, which says where the log ends, is missing.", pointerPrefix)
		r.newest = last + 1 // so that a new pointer does not hide the damage
	}
}
