package arena

const listChunk = 256

// A List grows at its end without moving its items. A slice as long as a large store needs would take milliseconds to grow.
type List[T any] struct {
	chunks []*[listChunk]T
	length uint32
}

// Len is the number of items.
func (l *List[T]) Len() int { return int(l.length) }

// At returns an item, which stays where it is.
func (l *List[T]) At(i uint32) *T { return &l.chunks[i/listChunk][i%listChunk] }

// Append adds an item, and returns its number.
func (l *List[T]) Append(item T) uint32 {
	if l.length%listChunk == 0 {
		l.chunks = append(l.chunks, new([listChunk]T))
	}
	*l.At(l.length) = item
	l.length++
	return l.length - 1
}
