package queue

import (
	"container/heap"
	"iter"
	"math"
	"time"
)

// A Schedule holds items in the order of their times, so that nothing need look at those that are not due.
// It has no limit of its own, and is not safe for concurrent use. The zero value is empty.
type Schedule[T any] struct{ entries entries[T] }

// A Slot is an item's place in a Schedule. The zero value is in none.
type Slot struct{ position int } // its index, plus one

// Len returns the number of items.
func (s *Schedule[T]) Len() int { return len(s.entries) }

// Due returns the earliest time, or the longest duration if there is no item.
func (s *Schedule[T]) Due() time.Duration {
	if len(s.entries) == 0 {
		return math.MaxInt64
	}
	return s.entries[0].at
}

// First returns the item with the earliest time. There must be one.
func (s *Schedule[T]) First() T { return s.entries[0].item }

// All yields the items in no particular order, which is the same in every run. The Schedule must not change meanwhile.
func (s *Schedule[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, e := range s.entries {
			if !yield(e.item) {
				return
			}
		}
	}
}

// Set adds an item, or changes its time.
func (s *Schedule[T]) Set(slot *Slot, item T, at time.Duration) {
	if slot.position == 0 {
		s.entries = append(s.entries, entry[T]{slot: slot, item: item})
		slot.position = len(s.entries)
	}
	s.entries[slot.position-1].at = at
	heap.Fix(&s.entries, slot.position-1)
}

// Delete removes an item, if it is there.
func (s *Schedule[T]) Delete(slot *Slot) {
	i, last := slot.position-1, len(s.entries)-1
	if i < 0 {
		return
	}
	s.entries.Swap(i, last)
	s.entries[last] = entry[T]{}
	s.entries, slot.position = s.entries[:last], 0
	if i < last {
		heap.Fix(&s.entries, i)
	}
}

type entry[T any] struct {
	at   time.Duration
	slot *Slot
	item T
}

// entries implements heap.Interface.
type entries[T any] []entry[T]

func (e entries[T]) Len() int           { return len(e) }
func (e entries[T]) Less(i, j int) bool { return e[i].at < e[j].at }

func (e entries[T]) Swap(i, j int) {
	e[i], e[j] = e[j], e[i]
	e[i].slot.position = i + 1
	e[j].slot.position = j + 1
}

// Push and Pop are not used, since they would allocate.
func (entries[T]) Push(any) { panic("unused") }
func (entries[T]) Pop() any { panic("unused") }
