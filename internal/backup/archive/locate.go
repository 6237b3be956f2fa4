package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// This file finds the history and the span that have a moment.

// unrelated returns the histories that can be neither of a cluster with an ancestry, nor of its restores. One whose ancestry
// is not known can be. An ancestry reaches back only a few restores, so histories also count as related through each other.
func unrelated(histories []*History, ancestry api.Ancestry) []*History {
	others := slices.Clone(histories)
	for kin := []api.Ancestry{ancestry}; len(kin) > 0; kin = kin[1:] {
		others = slices.DeleteFunc(others, func(h *History) bool {
			related := kin[0].MaySucceed(h.Head.Ancestry) || h.Head.Ancestry.MaySucceed(kin[0])
			if related && len(h.Head.Ancestry) > 0 {
				kin = append(kin, h.Head.Ancestry)
			}
			return related
		})
	}
	return others
}

// A Target is a moment to restore. With neither a time nor a revision, it is the newest.
// A revision stands for the last moment that had it, since changes of users, quotas and leases take none.
type Target struct {
	History  uint64 // zero unless the operator has chosen one
	Time     time.Time
	Revision int64
}

func (t Target) isNewest() bool { return t.Time.IsZero() && t.Revision == 0 }

// excludes reports whether a position is beyond the target.
func (t Target) excludes(p Position) bool {
	return t.Revision != 0 && p.Revision > t.Revision || !t.Time.IsZero() && p.Time.After(t.Time)
}

func (t Target) isIn(s Span) bool {
	return !t.excludes(s.First) && t.Revision <= s.Last.Revision && !t.Time.After(s.Last.Time)
}

// ErrEmpty means that nothing at all can be restored from an archive.
var ErrEmpty = errors.New("there is no archive here, or it has no whole backup yet")

// locate returns the span that has a target. It never guesses between histories.
func locate(histories []*History, t Target) (*History, *Span, error) {
	histories = slices.DeleteFunc(slices.Clone(histories), func(h *History) bool {
		return t.History != 0 && h.ID != t.History || h.headErr == nil && h.last().Index == 0
	})
	switch {
	case len(histories) == 0 && t.History != 0:
		return nil, nil, fmt.Errorf("the archive has no backup of history %x; `steadyhand archive list` shows what it has", t.History)
	case len(histories) == 0:
		return nil, nil, ErrEmpty
	}
	newest := histories[len(histories)-1]
	if others := unrelated(histories, newest.Head.Ancestry); len(others) > 0 {
		return nil, nil, fmt.Errorf("histories %x and %x are of different clusters: choose one with --history", others[0].ID, newest.ID)
	}
	if t.isNewest() {
		return locateNewest(histories)
	}
	var found *History
	var span *Span
	var problems []error
	for _, h := range histories {
		problems = append(problems, h.Problems())
		for i := range h.Spans {
			if !t.isIn(h.Spans[i]) {
				continue
			}
			if found != nil && found != h {
				return nil, nil, fmt.Errorf("both histories %x and %x have that moment: choose one with --history", found.ID, h.ID)
			}
			found, span = h, &h.Spans[i]
		}
	}
	if found == nil {
		lacks := fmt.Errorf("the archive does not have that moment; its newest is %v, and `steadyhand archive list` shows the rest", newest.last())
		return nil, nil, errors.Join(lacks, errors.Join(problems...))
	}
	return found, span, nil
}

func locateNewest(histories []*History) (*History, *Span, error) {
	newest := histories[len(histories)-1]
	for _, h := range histories {
		if h.headErr != nil {
			return nil, nil, fmt.Errorf("%w\nso its newest moment is not known: give --revision or --at, by what `steadyhand archive list` shows", h.headErr)
		}
	}
	if err := newest.checkClaim(newest.last()); err != nil {
		return nil, nil, fmt.Errorf("%w\nto restore an earlier moment, give --revision or --at", err)
	}
	for _, h := range histories[:len(histories)-1] {
		if h.last().Time.After(newest.Spans[0].First.Time) {
			return nil, nil, fmt.Errorf("histories %x and %x ran at the same time: choose one with --history", h.ID, newest.ID)
		}
	}
	return newest, &newest.Spans[len(newest.Spans)-1], nil
}
