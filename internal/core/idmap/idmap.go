// Package idmap maps IDs other than zero to small values. Unlike Go's own map, it can be asked to fetch
// an ID's place ahead of use, so that the cache misses of many lookups overlap.
//
// It is split into shards that grow and shrink one at a time, so no call pauses for long. The seed is random, and nothing may depend on the order.
package idmap

import (
	"hash/maphash"
	"iter"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

const shards = 256

// A Map must come from New.
type Map[V any] struct {
	seed   maphash.Seed
	shards [shards]shard[V]
}

// A shard uses linear probing. At most three quarters of its cells are used.
type shard[V any] struct {
	cells []cell[V]
	used  int
}

type cell[V any] struct {
	id    int64 // zero if it is free
	value V
}

// New returns an empty map.
func New[V any]() *Map[V] { return &Map[V]{seed: maphash.MakeSeed()} }

// home returns an ID's shard, and the cell at which its search begins.
func (m *Map[V]) home(id int64) (*shard[V], int) {
	hash := maphash.Comparable(m.seed, id)
	s := &m.shards[hash%shards]
	return s, int(hash >> 32 * uint64(len(s.cells)) >> 32)
}

func (s *shard[V]) after(i int) int {
	if i+1 == len(s.cells) {
		return 0
	}
	return i + 1
}

// search returns the cell that has an ID, or else the free one that would get it.
func (s *shard[V]) search(id int64, i int) int {
	for s.cells[i].id != id && s.cells[i].id != 0 {
		i = s.after(i)
	}
	return i
}

// Prefetch asks for the memory that a call for this ID will need.
func (m *Map[V]) Prefetch(id int64) {
	if s, i := m.home(id); s.used > 0 {
		prefetch.Value(&s.cells[i])
		prefetch.Value(&s.cells[min(i+3, len(s.cells)-1)])
	}
}

// Lookup returns an ID's value, and whether it has one.
func (m *Map[V]) Lookup(id int64) (value V, found bool) {
	s, i := m.home(id)
	if s.used == 0 {
		return value, false
	}
	c := &s.cells[s.search(id, i)]
	return c.value, c.id != 0
}

// Get returns an ID's value, or the zero value.
func (m *Map[V]) Get(id int64) V {
	value, _ := m.Lookup(id)
	return value
}

// Set gives an ID a value.
func (m *Map[V]) Set(id int64, value V) {
	if id == 0 {
		panic("idmap: the ID is zero")
	}
	s, i := m.home(id)
	if 4*(s.used+1) > 3*len(s.cells) {
		m.resize(s)
		_, i = m.home(id)
	}
	c := &s.cells[s.search(id, i)]
	if c.id == 0 {
		s.used++
	}
	*c = cell[V]{id, value}
}

// Delete removes an ID, if it is there.
func (m *Map[V]) Delete(id int64) {
	s, i := m.home(id)
	if s.used == 0 {
		return
	}
	hole := s.search(id, i)
	if s.cells[hole].id == 0 {
		return
	}
	// Later cells move back, so that no search meets a free cell before its own.
	n := len(s.cells)
	for i := s.after(hole); s.cells[i].id != 0; i = s.after(i) {
		_, home := m.home(s.cells[i].id)
		if passesHole := (i-home+n)%n >= (i-hole+n)%n; passesHole {
			s.cells[hole] = s.cells[i]
			hole = i
		}
	}
	s.cells[hole] = cell[V]{}
	s.used--
	if 3*cellsFor(s.used) < n {
		m.resize(s)
	}
}

func cellsFor(used int) int { return 2*used + 4 }

func (m *Map[V]) resize(s *shard[V]) {
	old := s.cells
	s.cells = make([]cell[V], cellsFor(s.used))
	for _, c := range old {
		if c.id != 0 {
			_, i := m.home(c.id)
			s.cells[s.search(c.id, i)] = c
		}
	}
}

// All yields every ID and its value. The map must not be changed meanwhile.
func (m *Map[V]) All() iter.Seq2[int64, V] {
	return func(yield func(int64, V) bool) {
		for i := range m.shards {
			for _, c := range m.shards[i].cells {
				if c.id != 0 && !yield(c.id, c.value) {
					return
				}
			}
		}
	}
}
