package queue

// A Signal wakes one goroutine, once, however often it is raised.
type Signal chan struct{}

// NewSignal returns one that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear undoes Raise.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}
