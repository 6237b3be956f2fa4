// Package workers runs programs in any language beside the lab's load, gives them jobs, and judges them by what they print.
//
// A worker is given the name of a queue and its endpoints. It takes the lock /locks/QUEUE under a lease, watches /jobs/QUEUE/,
// and deletes each job by compare-and-swap. A job's latency runs from when it was due to be written until its worker
// says that it is done, so it covers a write, an event and the worker's own write.
package workers

import "fmt"

// A Tally is what became of a fleet's jobs.
type Tally struct {
	Jobs        int `json:"jobs"`
	FailedCalls int `json:"failed_calls"` // as the workers report them, broken streams included
	LocksLost   int `json:"locks_lost"`   // which a worker holds under its lease
	Missed      int `json:"jobs_missed"`  // never reported, or still in the store
	Repeated    int `json:"jobs_repeated"`
}

// Broken reports whether a promise was. Failed calls alone break none.
func (t Tally) Broken() bool { return t.LocksLost+t.Missed+t.Repeated > 0 }

func (t Tally) String() string {
	return fmt.Sprintf("of the workers' %d jobs, %d were missed and %d repeated; %d of their calls failed, and %d locks were lost",
		t.Jobs, t.Missed, t.Repeated, t.FailedCalls, t.LocksLost)
}
