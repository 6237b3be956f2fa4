package store

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// This file decides what the collector keeps of the compacted history, for readers that are about to need it.
//
// The history charges a change for the larger of its old and new values, so one large delete can exceed the whole
// history, and be trimmed as soon as it is made. Its watchers must still get the old values. Keeping those
// takes no more memory than the store had before the delete, so only what has been written since is limited.

// replacedValues is what a span of changes was charged for old values, beyond the size of their new ones.
type replacedValues struct {
	first, last uint64 // positions
	cause       uint64 // where the first was replaced, which for a large deletion is before it is charged
	bytes       int64
}

// noteReplaced notes such a charge at a position. Small charges share an item, so the list is short beside the history.
func (c *collector) noteReplaced(position, cause uint64, bytes int64) {
	if bytes == 0 {
		return
	}
	if n := len(c.replaced); n > 0 && c.replaced[n-1].bytes+bytes < minHeldBytes/64 {
		c.replaced[n-1].last = position
		c.replaced[n-1].bytes += bytes
		return
	}
	for len(c.replaced) > 0 && c.replaced[0].last < c.tidiedSeq {
		c.replaced = c.replaced[1:]
	}
	c.replaced = append(c.replaced, replacedValues{position, position, cause, bytes})
}

// compactedAfter returns about how many bytes of compacted history were written after the record at a position,
// whose own running cost is spent. It leaves out the values of earlier deletions, however late they were charged.
// While there is room, it leaves out all values that were deleted or replaced by smaller ones.
func (c *collector) compactedAfter(position uint64, spent int64) int64 {
	bytes, hasRoom := c.of.compactedSpent-spent, c.hasRoom()
	for _, values := range c.replaced {
		if values.last >= c.of.historySeq {
			break
		}
		if values.first > position && (hasRoom || values.cause < position) {
			bytes -= values.bytes
		}
	}
	return bytes
}

// hasRoom reports whether the store is within its share of memory. Once new writes have taken the place of deleted values, it may not be.
func (c *collector) hasRoom() bool {
	arena, limit := &c.of.table.arena, c.of.limits.ArenaBytes
	return !arena.Overflowing() && (limit == 0 || int64(arena.Resident()) <= limit)
}

// A trimmedRevision is the compacted revision, and the logged time at which the collector first saw it.
type trimmedRevision struct {
	revision int64
	since    time.Duration
}

// sparesTrimmed reports whether the values that the compacted revision replaced must stay for now. A watch may begin at that
// revision, and one that a relay had no room for, or that has lost its connection, does so a moment later at any replica.
// Until the next write they stay if they are few, since a client that watches from its list's own revision could not begin otherwise.
func (c *collector) sparesTrimmed() bool {
	s := c.of
	if c.trimmed.revision != s.compacted {
		c.trimmed = trimmedRevision{s.compacted, s.loggedTime()}
	}
	isRecent := s.loggedTime()-c.trimmed.since < mvcc.ReaderTimeout
	isPresent := s.compacted == s.rev && c.untidiedReplacedBytes() < minHeldBytes
	return (isRecent || isPresent) && s.compacted > max(s.explicit, 0) && c.hasRoom()
}

func (c *collector) untidiedReplacedBytes() (bytes int64) {
	for _, values := range c.replaced {
		if values.last >= c.tidiedSeq {
			bytes += values.bytes
		}
	}
	return bytes
}
