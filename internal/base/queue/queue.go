// Package queue passes items between goroutines, under a limit in bytes.
package queue

import "sync"

// A Queue has any number of producers, and one consumer that takes everything at once. It
// is full when its items add up to the limit, so it holds at most the limit and one item.
type Queue[T any] struct {
	limit int
	ready chan struct{}

	mu     sync.Mutex
	room   sync.Cond
	items  []T
	bytes  int
	closed bool
}

// New returns an empty queue.
func New[T any](limitBytes int) *Queue[T] {
	q := &Queue[T]{limit: limitBytes, ready: make(chan struct{}, 1)}
	q.room.L = &q.mu
	return q
}

// Offer adds an item, unless the queue is full or closed.
func (q *Queue[T]) Offer(item T, bytes int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes < q.limit && q.add(item, bytes)
}

// Put adds an item once there is room, unless the queue is closed.
func (q *Queue[T]) Put(item T, bytes int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes >= q.limit && !q.closed {
		q.room.Wait()
	}
	return q.add(item, bytes)
}

// Force adds an item even to a full queue, for a producer that keeps a limit of its own.
func (q *Queue[T]) Force(item T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.add(item, 0)
}

func (q *Queue[T]) add(item T, bytes int) bool {
	if q.closed {
		return false
	}
	if q.items, q.bytes = append(q.items, item), q.bytes+bytes; len(q.items) == 1 {
		select {
		case q.ready <- struct{}{}:
		default:
		}
	}
	return true
}

// Bytes is what the items add up to.
func (q *Queue[T]) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// Ready yields a value when there may be something to take.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// Take returns all the items, which may be none. It reuses the slice that it last returned.
func (q *Queue[T]) Take(previous []T) []T {
	clear(previous)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items, q.bytes = previous[:0], 0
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
