package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
)

// This file finds the cluster's members, tells each how far the archive has got, and ranks them as sources.

// retryEvery is the pause after a failure, and between two reports.
const retryEvery = time.Second

var errWorse = errors.New("another replica is now a better source")

// A rank orders the replicas as sources, with the best first.
type rank int32

const (
	healthy rank = iota // a follower or a standby
	leading
	slow
	unavailable
)

// A replica is one endpoint.
type replica struct {
	archiver *Archiver
	endpoint string
	forget   context.CancelFunc // ends the reports to it

	// These are under replicas.mu.
	rank    rank
	err     error       // why it is unavailable
	serving api.History // zero unless it had a quorum at its last answer
}

// replicas follows the members by a Directory, as clients and relays do. Its methods are safe for concurrent use.
type replicas struct {
	archiver   *Archiver
	configured []string
	running    *sync.WaitGroup
	report     atomic.Pointer[api.ArchiveReport]
	recording  atomic.Bool // see recordArchive

	mu        sync.Mutex
	all       []*replica // the configured endpoints, and then those that were found
	directory api.Directory
	history   api.History // that the directory follows
	quorumAt  time.Time   // when a replica of that cluster last had a quorum
}

// watchReplicas returns once each endpoint has answered or failed. The connections last until ctx ends, and then running does too.
func (a *Archiver) watchReplicas(ctx context.Context, running *sync.WaitGroup) *replicas {
	rs := &replicas{archiver: a, configured: a.Cluster().Endpoints, running: running}
	rs.report.Store(&api.ArchiveReport{FlushEvery: int64(a.FlushEvery)})
	var asked sync.WaitGroup
	defer asked.Wait()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, endpoint := range rs.configured {
		asked.Add(1)
		rs.add(ctx, endpoint, sync.OnceFunc(asked.Done))
	}
	return rs
}

// add begins the reports to an endpoint, and calls asked after each. It needs mu.
func (rs *replicas) add(ctx context.Context, endpoint string, asked func()) {
	r := &replica{archiver: rs.archiver, endpoint: endpoint, rank: unavailable, err: errors.New("it has yet to answer")}
	reporting, forget := context.WithCancel(ctx)
	r.forget, rs.all = forget, append(rs.all, r)
	rs.running.Go(func() {
		var client *clientv3.Client // nil until it has been reached
		for more := true; more; more = pause(reporting, retryEvery) {
			var answer api.ArchiveReportResponse
			var err error
			if client == nil {
				client, err = rs.archiver.connect(reporting, endpoint, func() {})
			}
			if err == nil {
				asking, cancel := context.WithTimeout(reporting, rs.archiver.Cluster().DialTimeout)
				err = client.ActiveConnection().Invoke(asking, api.ArchiveReportTo, rs.report.Load(), &answer)
				cancel()
			}
			rs.hear(ctx, r, &answer, err)
			if asked(); answer.Unrecorded && answer.HasQuorum {
				rs.recordArchive(reporting, client)
			}
		}
		if client != nil {
			client.Close()
		}
	})
}

// recordArchive has the cluster remember that it is archived, so that `status` fails without reports even after its replicas
// have restarted or been replaced. Every replica asks for that until it has heard of it, and one attempt at a time is enough.
func (rs *replicas) recordArchive(ctx context.Context, client *clientv3.Client) {
	if !rs.recording.CompareAndSwap(false, true) {
		return
	}
	defer time.AfterFunc(2*retryEvery, func() { rs.recording.Store(false) })
	ctx, cancel := context.WithTimeout(ctx, rs.archiver.Cluster().DialTimeout)
	defer cancel()
	if err := client.ActiveConnection().Invoke(ctx, api.ArchiveSet, &api.SetArchivedRequest{Archived: true}, new(emptypb.Empty)); err != nil {
		rs.archiver.Log.Warn("the cluster has yet to record that it is archived", "reason", err)
	} else {
		rs.archiver.Log.Info("the cluster has recorded that it is archived")
	}
}

// pause reports whether ctx has outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// hear takes the answer to a report.
func (rs *replicas) hear(ctx context.Context, r *replica, answer *api.ArchiveReportResponse, err error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.serving = api.History{}
	if err == nil && !answer.HasQuorum {
		err = errors.New("it has no quorum")
	} else if notice := new(api.Notice); err == nil && len(answer.Notice) > 0 && notice.UnmarshalVTUnsafe(answer.Notice) == nil { // Release 0.6 sends none.
		r.serving = notice.History()
		err = rs.followMembers(ctx, notice)
	}
	switch r.err = err; {
	case err != nil:
		r.rank = unavailable
	case answer.Slow:
		r.rank = slow
	case answer.Leader:
		r.rank = leading
	default:
		r.rank = healthy
	}
}

// followMembers takes the notice of a replica that has a quorum. It refuses one of another cluster, as at a former
// member's address, unless that cluster has taken this one's place. It needs mu.
func (rs *replicas) followMembers(ctx context.Context, notice *api.Notice) error {
	rival := api.Rival{History: notice.History(), Configured: len(rs.configured), Leaderless: time.Since(rs.quorumAt)}
	for _, r := range rs.all[:len(rs.configured)] {
		if r.serving == rival.History {
			rival.Serving++
		}
	}
	if rs.directory.Foreign(notice) && !rival.Replaces(rs.history) {
		return errors.New("it is in another cluster")
	}
	if rs.history != rival.History {
		rs.directory.MoveTo(rival.History)
	}
	rs.history, rs.quorumAt = rival.History, time.Now()
	rs.directory.Hear(rs.configured, rs.archiver.Cluster().TLS != nil, notice)

	before := slices.Clone(rs.all[len(rs.configured):])
	rs.all = rs.all[:len(rs.configured)]
	for _, endpoint := range rs.directory.Found {
		if i := slices.IndexFunc(before, func(r *replica) bool { return r.endpoint == endpoint }); i >= 0 {
			rs.all, before = append(rs.all, before[i]), slices.Delete(before, i, i+1)
		} else {
			rs.archiver.Log.Info("found a member", "endpoint", endpoint)
			rs.add(ctx, endpoint, func() {})
		}
	}
	for _, r := range before {
		r.forget()
	}
	return nil
}

// distrust leaves a replica for last, until it next answers a report.
func (rs *replicas) distrust(r *replica) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.rank = max(r.rank, slow)
}

// ranked returns those that are available, with the best first. Among equals, last comes last. If there are none, it says why.
func (rs *replicas) ranked(last *replica) (available []*replica, _ error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	var failures []error
	for _, r := range rs.all {
		if r.rank == unavailable {
			failures = append(failures, fmt.Errorf("%s: %w", r.endpoint, r.err))
		} else {
			available = append(available, r)
		}
	}
	if len(available) == 0 {
		return nil, errors.Join(failures...)
	}
	order := func(r *replica) rank {
		if r == last {
			return 2*r.rank + 1
		}
		return 2 * r.rank
	}
	slices.SortStableFunc(available, func(a, b *replica) int { return cmp.Compare(order(a), order(b)) })
	return available, nil
}

// shouldLeave reports whether another replica is a better source. A leader is left only once its stream
// is level, since the followers may lack what came before.
func (rs *replicas) shouldLeave(source *replica, level bool) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return (source.rank >= slow || level) && slices.ContainsFunc(rs.all, func(r *replica) bool { return r.rank < source.rank })
}

// head asks the best replica that answers.
func (rs *replicas) head(ctx context.Context) (end logEnd, _ error) {
	available, err := rs.ranked(nil)
	for _, r := range available {
		if end, err = r.head(ctx); err == nil {
			break
		}
	}
	return end, err
}
