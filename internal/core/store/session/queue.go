package session

// A queue is a linked list whose nodes belong to the caller, so that moving or reusing one
// allocates nothing. The zero value is empty.
type queue[T any] struct {
	first, last *node[T]
	len         int
}

type node[T any] struct {
	prev, next *node[T]
	item       T
}

func (q *queue[T]) push(n *node[T]) {
	n.prev, n.next = q.last, nil
	if q.last == nil {
		q.first = n
	} else {
		q.last.next = n
	}
	q.last = n
	q.len++
}

func (q *queue[T]) remove(n *node[T]) {
	if n.prev == nil {
		q.first = n.next
	} else {
		n.prev.next = n.next
	}
	if n.next == nil {
		q.last = n.prev
	} else {
		n.next.prev = n.prev
	}
	n.prev, n.next = nil, nil
	q.len--
}
