package load

import "sync"

const maxInFlight = 64 // a client; a command beyond that counts as failed

// A lane runs up to maxInFlight jobs at once. It keeps its goroutines, because a fresh one
// would grow its stack anew for each command.
type lane struct {
	send    func(job)
	jobs    chan job
	started int
	senders sync.WaitGroup
	running sync.WaitGroup // jobs
}

func newLane(send func(job)) *lane { return &lane{send: send, jobs: make(chan job)} }

// offer never blocks. It reports false if the lane is full.
func (l *lane) offer(first job) bool {
	l.running.Add(1)
	select {
	case l.jobs <- first:
		return true
	default:
	}
	if l.started == maxInFlight {
		l.running.Done()
		return false
	}
	l.started++
	l.senders.Go(func() {
		for j, more := first, true; more; j, more = <-l.jobs {
			l.send(j)
			l.running.Done()
		}
	})
	return true
}

// close waits for the jobs in flight.
func (l *lane) close() {
	close(l.jobs)
	l.senders.Wait()
}
