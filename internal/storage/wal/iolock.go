package wal

// An ioLock is a mutex that is held across I/O. It is a channel, because virtual time, in which the tests of
// whole nodes run, stands still while a goroutine waits for a sync.Mutex. Its capacity must be one.
type ioLock chan struct{}

func (l ioLock) Lock()   { l <- struct{}{} }
func (l ioLock) Unlock() { <-l }

func (l ioLock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}
