package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// retain removes old objects whenever a recording asks, until ctx ends. That takes a listing of the whole archive, so nothing waits for it.
func retain(ctx context.Context, requests <-chan *recording) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-requests:
			r.removeOld(ctx)
		}
	}
}

// askForRetention does nothing if a request is waiting already.
func (r *recording) askForRetention() {
	select {
	case r.retention <- r:
	default:
	}
}

// removeOld counts back from the newest moment, or from now if that is earlier. So neither a cluster that has stopped
// nor one wrong clock takes away the past.
func (r *recording) removeOld(ctx context.Context) {
	r.mu.Lock()
	newest := r.claimed.Time
	r.mu.Unlock()
	var err error
	if newest.IsZero() { // Earlier histories may have left no room for this one's first backup.
		var histories []*History
		if histories, err = r.Histories(ctx); len(histories) > 0 {
			newest = histories[len(histories)-1].last().Time
		}
	}
	if !newest.IsZero() {
		err = r.expire(ctx, r.source.History, slices.MinFunc([]time.Time{newest, time.Now()}, time.Time.Compare).Add(-r.Keep))
	}
	if err != nil && ctx.Err() == nil {
		r.Log.Error("old objects cannot be removed", "error", err)
	}
}

// expire deletes what no moment since a time needs. The current history always keeps its newest backup.
// What is left at any point of that is a sound archive, so a crash does no harm. It goes on past failures, and returns them.
func (a Archive) expire(ctx context.Context, current uint64, since time.Time) error {
	histories, err := a.Histories(ctx)
	for _, h := range histories {
		names := h.needless(since)
		ended := h.last()
		for _, s := range h.segments { // It may never have had a backup.
			ended = ended.seenAt(s.last.Time)
		}
		if h.ID != current && h.headErr == nil && !ended.Time.IsZero() && ended.Time.Before(since) {
			// This keeps a reader from missing the objects meanwhile. A full bucket refuses it, and needs the deletions all the more.
			_ = a.putHead(ctx, h.ID, Head{ClusterID: h.Head.ClusterID, Ancestry: h.Head.Ancestry, Newest: Position{Time: ended.Time}})
			names = h.everything()
		}
		err = errors.Join(err, a.deleteInOrder(ctx, h, names))
	}
	return err
}

// deleteInOrder returns its first failure. It goes on past an object that cannot be deleted, unless that is a marker,
// whose backup and log must then stay. The head stays too, so that the next attempt knows when the history ended.
func (a Archive) deleteInOrder(ctx context.Context, h *History, names []string) (first error) {
	for _, name := range names {
		if ctx.Err() != nil || first != nil && name == headName(h.ID) {
			break
		}
		err := a.Bucket.Delete(ctx, name)
		first = cmp.Or(first, err)
		if err != nil && !h.isState(name) && !strings.HasPrefix(name, folderOf(h.ID)+beforeSegments) {
			break
		}
	}
	return cmp.Or(first, ctx.Err())
}

// needless returns, in the order in which to delete them, the objects from before the last backup that is no newer than a time.
func (h *History) needless(since time.Time) (names []string) {
	first := -1
	for i, b := range h.bases {
		if _, whole := h.states[b.state]; whole && !b.at.Time.After(since) {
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
	return slices.Concat(names, slices.Collect(maps.Keys(h.states)), h.parts, []string{headName(h.ID)})
}
