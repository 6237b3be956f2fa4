package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/backup/bucket/s3test"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

var archiveSeed = flag.Uint64("archive-seed", 1, "chooses the faults of TestAnArchiveHoldsUnderSeededFaults")

// A faultyStore is slow, pages its lists, and now and then flips a bit or cuts an answer. It fills up or loses a request when told to.
type faultyStore struct {
	full, losing atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
}

func (s *faultyStore) judge(method, _ string) s3test.Fault {
	s.mu.Lock()
	delay, draw := s.random.Int64N(int64(10*time.Millisecond)), s.random.IntN(20)
	s.mu.Unlock()
	switch time.Sleep(time.Duration(delay)); {
	case method == http.MethodPut && s.full.Load():
		return s3test.Refuse
	case method == http.MethodPut && s.losing.Swap(false):
		return s3test.Lose
	case draw == 0:
		return s3test.Flip
	case draw == 1:
		return s3test.Cut
	}
	return s3test.None
}

// A timedWrite took its revision between two times.
type timedWrite struct {
	sent, acknowledged time.Time
	revision           int64
}

// timeWrites writes until the function that it returns is called, which gives the writes that succeeded.
func timeWrites(t *testing.T, cli *clientv3.Client) func() []timedWrite {
	var writes []timedWrite
	var stopped atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for i := 0; !stopped.Load() && t.Context().Err() == nil; i++ {
			sent := time.Now()
			if put, err := cli.Put(t.Context(), fmt.Sprint("key/", i%50), fmt.Sprint(i)); err == nil {
				writes = append(writes, timedWrite{sent, time.Now(), put.Header.Revision})
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return func() []timedWrite {
		stopped.Store(true)
		writing.Wait()
		return writes
	}
}

// checkTime requires that a time gives the writes that were acknowledged before it, and none that was sent after it.
func checkTime(t *testing.T, url string, at time.Time, writes []timedWrite, record *changeRecord) {
	t.Helper()
	moment := "--at=" + at.Format(time.RFC3339Nano)
	revision := snapshotJSON(t, "restore", "--from", url, moment, "--keep-revisions").Revision
	for _, w := range writes {
		if w.acknowledged.Before(at) && w.revision > revision || w.sent.After(at.Add(time.Microsecond)) && w.revision <= revision {
			t.Fatalf("%s gives revision %d, but there was this write: %+v", moment, revision, w)
		}
	}
	sameKeys(t, moment, archivedKeys(t, url, moment), record.at(revision))
}

// checkStatus requires that the moment which `status` calls restorable is.
func checkStatus(t *testing.T, c *local.Cluster, members []int, url string, record *changeRecord) {
	t.Helper()
	var report survey.Report
	args := []string{"status", "--json"}
	for _, i := range members {
		args = append(args, "--endpoints", c.Endpoints()[i])
	}
	eventually(t, func() error {
		stdout, stderr, code := steadyhand(t, args...)
		if err := json.Unmarshal([]byte(stdout), &report); err != nil || code != 0 || report.Archive == nil || report.Archive.Revision == 0 {
			return errors.New(stdout + stderr)
		}
		return nil
	})
	revision := report.Archive.Revision
	record.await(t, revision)
	sameKeys(t, "the moment in the status", archivedKeys(t, url, fmt.Sprint("--revision=", revision)), record.at(revision))
}

// Each fault comes once, in an order that the seed chooses. It does not fix the timing of the processes.
func TestAnArchiveHoldsUnderSeededFaults(t *testing.T) {
	const url = "s3://bucket/archive"
	random, store := rand.New(rand.NewPCG(*archiveSeed, 0)), &faultyStore{random: rand.New(rand.NewPCG(*archiveSeed, 1))}
	serveStore(t, &s3test.Store{Fault: store.judge, Page: 20})
	c, members := localtest.Start(t, 3), []int{0, 1, 2}
	cli := connect(t, c.Endpoints()...)
	record := recordChanges(t, cli)
	must(t, failure(cli.Put(patient(t), "first", "v")))
	start := func() *daemon {
		return startArchiver(t, c, url, "--flush-interval=300ms", "--backup-interval=4s", "--timeout=2s")
	}
	archiver := start()
	awaitArchived(t, url)
	stop := timeWrites(t, cli)
	goOn := func() { record.await(t, revisionNow(t, cli)+50) }
	faults := []func(){
		func() { store.losing.Store(true) },
		func() { store.full.Store(true); goOn(); store.full.Store(false) },
		func() { archiver.end(syscall.SIGKILL); goOn(); archiver = start() },
		func() {
			old := &members[random.IntN(len(members))]
			next := replaceMember(t, c, *old)
			c.Kill(*old)
			*old = next
		},
		func() { // The archiver and a replica stop together, and the replica then lags.
			laggard := members[random.IntN(len(members))]
			must(t, errors.Join(archiver.cmd.Process.Signal(syscall.SIGSTOP), c.Pause(laggard)))
			goOn()
			must(t, errors.Join(c.Resume(laggard), archiver.cmd.Process.Signal(syscall.SIGCONT)))
		},
	}
	for _, i := range random.Perm(len(faults)) {
		faults[i]()
		goOn()
		checkStatus(t, c, members, url, record)
	}
	writes := stop()
	spans := awaitArchived(t, url)
	archiver.end(syscall.SIGKILL)
	mustSay(t, "backups: ", "archive", "verify", "--from", url)
	sameKeys(t, "the newest moment", archivedKeys(t, url), everythingAt(t, cli, 0))
	record.await(t, revisionNow(t, cli))
	for range 10 {
		span := spans[random.IntN(len(spans))]
		revision := span.First.Revision + random.Int64N(span.Last.Revision-span.First.Revision+1)
		sameKeys(t, fmt.Sprint("revision ", revision), archivedKeys(t, url, fmt.Sprint("--revision=", revision)), record.at(revision))
		checkTime(t, url, span.First.Time.Add(time.Duration(random.Float64()*float64(span.Last.Time.Sub(span.First.Time)))), writes, record)
	}
}
