package archive

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
)

// expire deletes what no moment since a time needs. The current history always keeps its newest backup.
// What is left at any point of that is a sound archive, so a crash does no harm.
func (a Archive) expire(ctx context.Context, current uint64, since time.Time) error {
	histories, err := a.Histories(ctx)
	if err != nil {
		return err
	}
	for _, h := range histories {
		names := h.needless(since)
		ended := h.last()
		for _, s := range h.segments { // It may never have had a backup.
			ended = ended.seenAt(s.last.Time)
		}
		if h.ID != current && h.headErr == nil && !ended.Time.IsZero() && ended.Time.Before(since) {
			head := h.Head
			head.Newest = Position{}
			if err := a.putHead(ctx, h.ID, head); err != nil {
				return err
			}
			names = h.everything()
		}
		for _, name := range names {
			if err := a.Bucket.Delete(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// needless returns, in the order in which to delete them, the objects from before the last backup that is no newer than a time.
func (h *History) needless(since time.Time) (names []string) {
	first := -1
	for i, b := range h.bases {
		if _, whole := h.states[b.state]; whole && !b.at.Time.After(since) && b.at.Index <= h.Head.Newest.Index {
			first = i
		}
	}
	if first < 0 {
		return nil
	}
	kept := h.bases[first:]
	for _, b := range h.bases[:first] {
		names = append(names, b.name)
	}
	for _, g := range h.gaps {
		if g.from.Index < kept[0].at.Index {
			names = append(names, g.name)
		}
	}
	for _, s := range h.segments {
		if s.last.Index <= kept[0].at.Index {
			names = append(names, s.Name)
		}
	}
	// A backup's name begins with the time at which it began. So this also takes those that were never finished.
	for _, name := range append(slices.Sorted(maps.Keys(h.states)), h.parts...) {
		isKept := slices.ContainsFunc(kept, func(b base) bool { return b.state == name })
		if !isKept && (h.isState(name) && name < kept[0].state || h.endsBy(name, kept[0].at.Index)) {
			names = append(names, name)
		}
	}
	return names
}

func (h *History) isState(name string) bool { return strings.HasPrefix(name, stateName(h.ID, "")) }

// endsBy reports whether a name has a position that is no later than an index.
func (h *History) endsBy(name string, index uint64) bool {
	_, text, _ := strings.Cut(name, "-")
	at, _, err := parsePosition(text)
	return err == nil && at.Index <= index
}

// everything returns the history's objects, in the order in which to delete them.
func (h *History) everything() (names []string) {
	for _, g := range h.gaps {
		names = append(names, g.name)
	}
	for _, b := range h.bases {
		names = append(names, b.name)
	}
	for _, s := range h.segments {
		names = append(names, s.Name)
	}
	return slices.Concat(names, slices.Collect(maps.Keys(h.states)), h.parts, []string{folderOf(h.ID) + newestName})
}
