// Package queue passes items between goroutines, under a limit in bytes.
package queue

import "sync"

// A Queue has any number of producers, and one consumer that takes everything at once. It
// is full when its items add up to the limit, so it holds at most the limit and one item.
//
// An item that is added lazily does not wake a consumer that waits for Urgent, unless the queue is filling.
type Queue[T any] struct {
	limit         int
	ready, urgent Signal

	mu     sync.Mutex
	room   sync.Cond
	items  []T
	bytes  int
	urged  bool // since the last Take
	closed bool
}

// New returns an empty queue.
func New[T any](limitBytes int) *Queue[T] {
	q := &Queue[T]{limit: limitBytes, ready: NewSignal(), urgent: NewSignal()}
	q.room.L = &q.mu
	return q
}

// Offer adds an item, unless the queue is full or closed.
func (q *Queue[T]) Offer(item T, bytes int) bool { return q.offer(item, bytes, true) }

// OfferLazily is like Offer.
func (q *Queue[T]) OfferLazily(item T, bytes int) bool { return q.offer(item, bytes, false) }

func (q *Queue[T]) offer(item T, bytes int, urgent bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes < q.limit && q.add(item, bytes, urgent)
}

// Put adds an item once there is room, unless the queue is closed.
func (q *Queue[T]) Put(item T, bytes int) bool { return q.put(item, bytes, true) }

// PutLazily is like Put.
func (q *Queue[T]) PutLazily(item T, bytes int) bool { return q.put(item, bytes, false) }

func (q *Queue[T]) put(item T, bytes int, urgent bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes >= q.limit && !q.closed {
		q.room.Wait()
	}
	return q.add(item, bytes, urgent)
}

// Force adds an item even to a full queue, for a producer that keeps a limit of its own.
func (q *Queue[T]) Force(item T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.add(item, 0, true)
}

func (q *Queue[T]) add(item T, bytes int, urgent bool) bool {
	if q.closed {
		return false
	}
	q.items = append(q.items, item)
	q.bytes += bytes
	if len(q.items) == 1 {
		q.ready.Raise()
	}
	filling := q.bytes >= q.limit/8
	if !q.urged && (urgent || filling) {
		q.urged = true
		q.urgent.Raise()
	}
	return true
}

// Urge makes the items in the queue urgent.
func (q *Queue[T]) Urge() { q.urgent.Raise() }

// Bytes is what the items add up to.
func (q *Queue[T]) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// Ready yields a value when there may be something to take.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// Urgent yields a value when there may be something to take that was not added lazily.
func (q *Queue[T]) Urgent() <-chan struct{} { return q.urgent }

// Take returns all the items, which may be none. It reuses the slice that it last returned.
func (q *Queue[T]) Take(previous []T) []T {
	clear(previous)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items, q.bytes = previous[:0], 0
	q.urged = false
	q.ready.Clear()
	q.urgent.Clear()
	q.room.Broadcast()
	return items
}

// Close refuses further items. Those already in it can still be taken.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.room.Broadcast()
}

// ItemOverhead is about what a queued event, call or frame costs in memory beyond its body.
const ItemOverhead = 256
