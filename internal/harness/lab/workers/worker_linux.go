package workers

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
)

// A worker is one process, and the account of its queue.
type worker struct {
	name     string // of its queue too
	process  *supervise.Process
	meter    *meter.Meter
	note     func(format string, args ...any)
	lockedAt int64 // the revision that made its lock's key

	mu      sync.Mutex
	pending map[string]job // by key
	tally   Tally
}

type job struct {
	due   time.Duration // since the run began
	dueAt time.Time
}

func (w *worker) lock() string  { return "/locks/" + w.name }
func (w *worker) queue() string { return "/jobs/" + w.name + "/" }

func (w *worker) awaitLock(ctx context.Context, store clientv3.KV) error {
	for ; !hasExited(w.process); time.Sleep(pollInterval) {
		lock, err := store.Get(ctx, w.lock())
		if err != nil {
			return fmt.Errorf("waiting for %s to take its lock: %w", w.name, err)
		}
		if len(lock.Kvs) > 0 && lock.Kvs[0].Lease != 0 {
			w.lockedAt = lock.Kvs[0].CreateRevision
			return nil
		}
	}
	return fmt.Errorf("the worker %s has exited", w.name)
}

// assign returns the key to write for a new job.
func (w *worker) assign(j job) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally.Jobs++
	key := fmt.Sprintf("%s%09d", w.queue(), w.tally.Jobs)
	w.pending[key] = j
	return key
}

// read follows the worker's output until it ends, and copies it to log with the time of each line.
func (w *worker) read(output io.Reader, log io.Writer) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		now := time.Now()
		w.heard(lines.Text(), now)
		fmt.Fprintln(log, now.Format("15:04:05.000"), lines.Text())
	}
}

func (w *worker) heard(line string, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	word, key, _ := strings.Cut(line, " ")
	j, isPending := w.pending[key]
	switch {
	case word == "failed":
		w.tally.FailedCalls++
		w.note("a call of %s failed", w.name)
	case word != "done" && word != "skipped": // A swap is skipped when it repeats one that failed, and yet was applied.
	case isPending:
		delete(w.pending, key)
		w.meter.Add(j.due, now.Sub(j.dueAt))
	default:
		w.tally.Repeated++
	}
}

func (w *worker) isBusy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.pending) > 0 && !hasExited(w.process)
}

// audit adds the worker's figures to total, once its time is up.
func (w *worker) audit(ctx context.Context, store clientv3.KV, total *Tally) error {
	found, err := store.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(w.lock()), "=", w.lockedAt)).
		Then(clientv3.OpGet(w.queue(), clientv3.WithPrefix(), clientv3.WithCountOnly())).Commit()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, j := range w.pending {
		w.meter.Add(j.due, meter.Never)
	}
	missed := len(w.pending)
	switch {
	case err != nil:
	case found.Succeeded:
		missed = max(missed, int(found.Responses[0].GetResponseRange().Count))
	default:
		total.LocksLost++
	}
	total.Jobs += w.tally.Jobs
	total.FailedCalls += w.tally.FailedCalls
	total.Repeated += w.tally.Repeated
	total.Missed += missed
	return err
}
