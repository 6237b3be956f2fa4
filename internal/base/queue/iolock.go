package queue

// An IOLock is a mutex that is held across I/O. It is a channel, because virtual time, in which the tests of
// whole nodes run, stands still while a goroutine waits for a sync.Mutex. Its capacity must be one.
type IOLock chan struct{}

// Lock waits for the lock.
func (l IOLock) Lock() { l <- struct{}{} }

// Unlock may be called by any goroutine.
func (l IOLock) Unlock() { <-l }

// TryLock takes the lock only if it is free.
func (l IOLock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}
