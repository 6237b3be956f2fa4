package checkpoint

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// Files that are no longer wanted are freed a step at a time, when the chain's owner calls Sweep. Freeing gigabytes
// at once holds up the file system's journal, and so the log. Only a failure does that, since it may be for want of room.

// abandonedFrom numbers abandoned files. They are named as deferred ones, which every release removes when it starts,
// with numbers that no chain reaches.
const abandonedFrom = 1e11

type garbageFile struct {
	name  string
	bytes int64
}

// findGarbage may miss files. The checkpoint stands regardless, and the next base or restart tries again.
func (c *Chain) findGarbage() {
	names, _ := c.fs.List()
	c.garbage = nil
	add := func(name string) {
		bytes, _ := vfs.SizeOf(c.fs, name)
		c.garbage = append(c.garbage, garbageFile{name, bytes})
	}
	for _, number := range vfs.Numbers(names, filePrefix) {
		if number < c.latest.base {
			add(fileName(number))
		}
	}
	for _, number := range vfs.Numbers(names, deferredPrefix) {
		if number >= abandonedFrom {
			add(vfs.NumberedName(deferredPrefix, number))
		}
	}
	c.countGarbage()
}

func (c *Chain) countGarbage() {
	var bytes int64
	if !c.discarded {
		for _, f := range c.garbage {
			bytes += f.bytes
		}
	}
	c.unswept.Store(bytes)
}

// Abandon is Abort with no hurry: the files are left to Sweep.
func (c *Chain) Abandon() {
	c.abandonUnfinished()
	for _, f := range c.deferred {
		c.abandon(f.name(), f.bytes)
	}
	c.deferred = nil
}

func (c *Chain) abandonUnfinished() {
	if d := c.unfinished; d != nil && !c.discarded {
		d.file.Close()
		c.unfinished = nil
		c.abandon(unfinishedName, d.length)
	}
	c.dropUnfinished()
}

// abandon frees a file's name for the next of its kind.
func (c *Chain) abandon(name string, bytes int64) {
	aside := vfs.NumberedName(deferredPrefix, abandonedFrom+c.abandoned)
	c.abandoned++
	if c.fs.Rename(name, aside) != nil {
		_ = c.remove(name) // or else the next of its name, or a restart, does
		return
	}
	c.garbage = append(c.garbage, garbageFile{aside, bytes})
	c.countGarbage()
}

// sweepFor frees as much of a discarded chain as the next write needs.
func (c *Chain) sweepFor(bytes int) {
	for c.discarded && len(c.garbage) > 0 && c.fs.Free() < int64(bytes)+sweptAheadBytes {
		c.Sweep()
	}
}

// Unswept reports whether there is garbage to free. A discarded chain is not, since it keeps its room.
func (c *Chain) Unswept() bool { return len(c.garbage) > 0 && !c.discarded }

// UnsweptBytes is the size of that garbage. Any goroutine may call it.
func (c *Chain) UnsweptBytes() int64 { return c.unswept.Load() }

// Sweep frees a little of it.
func (c *Chain) Sweep() {
	if len(c.garbage) == 0 {
		return
	}
	left, err := vfs.Shrink(c.fs, c.garbage[0].name)
	c.garbage[0].bytes = left
	if left == 0 || err != nil {
		c.garbage = slices.Delete(c.garbage, 0, 1)
	}
	c.countGarbage()
}

// SweepAll frees the rest.
func (c *Chain) SweepAll() {
	for c.Unswept() {
		c.Sweep()
	}
}
