package share

// keptPlaces is the size below which a fifo's array never shrinks.
const keptPlaces = 16

// A fifo is a queue in a ring, whose size is a power of two and follows its length. The zero value is empty.
type fifo[T any] struct {
	ring   []T
	head   int
	length int
}

func (f *fifo[T]) len() int { return f.length }

func (f *fifo[T]) at(i int) *T { return &f.ring[(f.head+i)&(len(f.ring)-1)] }

func (f *fifo[T]) push(item T) {
	if f.length == len(f.ring) {
		f.resize(max(2*f.length, 1))
	}
	*f.at(f.length) = item
	f.length++
}

func (f *fifo[T]) peek() T { return *f.at(0) }

func (f *fifo[T]) pop() T {
	var zero T
	item := f.peek()
	*f.at(0) = zero
	f.head++
	f.length--
	f.shrink()
	return item
}

func (f *fifo[T]) deleteFunc(unwanted func(T) bool) (deleted int) {
	var zero T
	for i := range f.length {
		item := *f.at(i)
		*f.at(i) = zero
		if unwanted(item) {
			deleted++
		} else {
			*f.at(i - deleted) = item
		}
	}
	f.length -= deleted
	f.shrink()
	return deleted
}

func (f *fifo[T]) shrink() {
	size := len(f.ring)
	for size > keptPlaces && f.length < size/8 {
		size = max(size/4, keptPlaces)
	}
	if size < len(f.ring) {
		f.resize(size)
	}
}

func (f *fifo[T]) resize(size int) {
	ring := make([]T, size)
	for i := range f.length {
		ring[i] = *f.at(i)
	}
	f.ring = ring
	f.head = 0
}
