package h2

// A streamQueue is a line of streams that needs no memory of its own. A stream may be in two at once, by different links.
type streamQueue struct{ first, last *Stream }

// A link is an index of Stream.links.
type link uint8

const (
	stepLink link = iota
	writeLink
	linkCount
)

func (q *streamQueue) empty() bool { return q.first == nil }

func (q *streamQueue) push(s *Stream, by link) {
	if q.empty() {
		q.first = s
	} else {
		q.last.links[by] = s
	}
	q.last = s
}

func (q *streamQueue) pop(by link) *Stream {
	s := q.first
	q.first = s.links[by]
	s.links[by] = nil
	if q.empty() {
		q.last = nil
	}
	return s
}
