package session

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
)

const (
	blockSessions = 32
	// staleBatch is about how many of the least recently used sessions one sweep lists.
	staleBatch   = 2048
	staleSamples = 512
)

// A sessionTable finds a session in two loads, both of which can be prefetched, and keeps no
// list that each use would have to update. Where a session lies differs between replicas, and
// no answer depends on it. ID 0 stands for none.
type sessionTable struct {
	seed   maphash.Seed
	slots  []sessionSlot // open addressing with linear probing; at most half are in use
	blocks []*[blockSessions]Session
	vacant []uint32
	len    int
	stale  staleList
	found  *Session // by the last find, which one command makes twice
}

type sessionSlot struct {
	hash  uint32 // 0 if the slot is free
	place uint32
}

type use struct {
	session *Session
	number  uint64
}

func newSessionTable() sessionTable {
	return sessionTable{seed: maphash.MakeSeed(), slots: make([]sessionSlot, 8)}
}

func (t *sessionTable) hash(id uint64) uint32 { return uint32(maphash.Comparable(t.seed, id)) | 1<<31 }

func (t *sessionTable) slot(i uint32) *sessionSlot { return &t.slots[i&uint32(len(t.slots)-1)] }

func (t *sessionTable) at(place uint32) *Session {
	return &t.blocks[place/blockSessions][place%blockSessions]
}

// probe returns the first slot from i on that is free or has a hash.
func (t *sessionTable) probe(i, hash uint32) uint32 {
	for t.slot(i).hash != 0 && t.slot(i).hash != hash {
		i++
	}
	return i
}

// locate returns a session and its slot, or nil and the slot that it would take.
func (t *sessionTable) locate(id uint64) (*Session, uint32) {
	hash := t.hash(id)
	for i := hash; ; i++ {
		if i = t.probe(i, hash); t.slot(i).hash == 0 {
			return nil, i
		}
		if s := t.at(t.slot(i).place); s.id == id {
			return s, i
		}
	}
}

func (t *sessionTable) find(id uint64) *Session {
	if t.found == nil || t.found.id != id || id == 0 {
		t.found, _ = t.locate(id)
	}
	return t.found
}

func (t *sessionTable) placeOf(s *Session) uint32 {
	_, i := t.locate(s.id)
	return t.slot(i).place
}

// add stores a session with a new ID. It stays at the address returned until it is removed.
func (t *sessionTable) add(s Session) *Session {
	if t.len++; 2*t.len > len(t.slots) {
		old := t.slots
		t.slots = make([]sessionSlot, 2*len(old))
		for _, slot := range old {
			if slot.hash != 0 {
				t.link(slot)
			}
		}
	}
	if len(t.vacant) == 0 {
		for i := range blockSessions {
			t.vacant = append(t.vacant, uint32(len(t.blocks)*blockSessions+i))
		}
		t.blocks = append(t.blocks, new([blockSessions]Session))
	}
	place := t.vacant[len(t.vacant)-1]
	t.vacant = t.vacant[:len(t.vacant)-1]
	t.link(sessionSlot{t.hash(s.id), place})
	*t.at(place) = s
	return t.at(place)
}

func (t *sessionTable) link(slot sessionSlot) { *t.slot(t.probe(slot.hash, 0)) = slot }

func (t *sessionTable) remove(s *Session) {
	_, i := t.locate(s.id)
	t.vacant = append(t.vacant, t.slot(i).place)
	t.len--
	*s, *t.slot(i) = Session{}, sessionSlot{}
	// The slots that follow may have been pushed past this one.
	for i++; t.slot(i).hash != 0; i++ {
		moved := *t.slot(i)
		*t.slot(i) = sessionSlot{}
		t.link(moved)
	}
}

func (t *sessionTable) all() iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for _, block := range t.blocks {
			for i := range block {
				if block[i].id != 0 && !yield(&block[i]) {
					return
				}
			}
		}
	}
}

// oldest returns the session with the lowest use number. The table must not be empty.
func (t *sessionTable) oldest() *Session {
	return t.stale.oldest(func() {
		draw := func(random uint64) *Session { return t.at(uint32(random % uint64(len(t.blocks)*blockSessions))) }
		t.stale.sweep(t.len, draw, t.all())
	})
}

// A staleList has the least recently used sessions of some set at its last sweep, oldest last.
type staleList []use

// oldest returns the set's session with the lowest use number, and sweeps if it must.
//
// Use numbers only grow, so the first listed session that has not been used since the sweep
// is the oldest of all, whenever that sweep was and however many it listed.
func (l *staleList) oldest(sweep func()) *Session {
	for {
		if len(*l) == 0 {
			sweep()
		}
		if u := (*l)[len(*l)-1]; u.session.id != 0 && u.session.use == u.number {
			return u.session
		}
		*l = (*l)[:len(*l)-1]
	}
}

// sweep lists those of n sessions that were last used before some moment, which it picks from a
// sample so that it has few to sort. Draw may return a vacant place.
func (l *staleList) sweep(n int, draw func(random uint64) *Session, all iter.Seq[*Session]) {
	limit := ^uint64(0)
	if n > staleBatch {
		sample := make([]uint64, 0, staleSamples)
		for i := uint64(0); len(sample) < staleSamples; i++ {
			if s := draw(splitmix.Hash(i)); s.id != 0 {
				sample = append(sample, s.use)
			}
		}
		slices.Sort(sample)
		limit = sample[staleSamples*staleBatch/n]
	}
	for s := range all {
		if s.use <= limit {
			*l = append(*l, use{s, s.use})
		}
	}
	slices.SortFunc(*l, func(a, b use) int { return cmp.Compare(b.number, a.number) })
}
