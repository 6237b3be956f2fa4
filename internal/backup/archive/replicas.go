package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/quarrystone/steadyhand/api"
)

// This file is the archiver's side of api.ArchiveService.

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

// A replica is one endpoint. Its methods are safe for concurrent use.
type replica struct {
	endpoint    string
	timeout     time.Duration // for an answer, or the next piece
	refusesAuth bool          // as in Archiver

	mu     sync.Mutex
	client *clientv3.Client // nil until it has been reached
	rank   rank
	err    error // why it is unavailable
}

// replicas keeps a connection to each endpoint, tells each how far the archive has got, and learns how well it is.
type replicas struct {
	all    []*replica
	report atomic.Pointer[api.ArchiveReport]
}

// watchReplicas returns once each has answered or failed. The connections last until ctx ends, and then running does too.
func (a *Archiver) watchReplicas(ctx context.Context, running *sync.WaitGroup) *replicas {
	rs, cfg := new(replicas), a.Cluster
	rs.report.Store(&api.ArchiveReport{FlushEvery: int64(a.FlushEvery)})
	retries := backoff.DefaultConfig
	retries.MaxDelay = retryEvery
	cfg.Context = ctx
	cfg.DialOptions = append(slices.Clip(cfg.DialOptions), grpc.WithConnectParams(grpc.ConnectParams{Backoff: retries, MinConnectTimeout: cfg.DialTimeout}))
	var asked sync.WaitGroup
	for _, endpoint := range cfg.Endpoints {
		r := &replica{endpoint: endpoint, timeout: cfg.DialTimeout, refusesAuth: a.RefusesAuth, rank: unavailable}
		rs.all = append(rs.all, r)
		asked.Add(1)
		running.Go(func() {
			r.ask(ctx, cfg, rs.report.Load())
			asked.Done()
			for pause(ctx, retryEvery) {
				r.ask(ctx, cfg, rs.report.Load())
			}
			if client, _, _ := r.state(); client != nil {
				client.Close()
			}
		})
	}
	asked.Wait()
	return rs
}

// pause reports whether ctx has outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (r *replica) state() (*clientv3.Client, rank, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.client, r.rank, r.err
}

func (r *replica) ask(ctx context.Context, cfg clientv3.Config, report *api.ArchiveReport) {
	client, _, _ := r.state()
	var answer api.ArchiveReportResponse
	var err error
	if cfg.Endpoints = []string{r.endpoint}; client == nil {
		client, err = clientv3.New(cfg)
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		err = client.ActiveConnection().Invoke(ctx, api.ArchiveReportTo, report, &answer)
	}
	if err == nil && !answer.HasQuorum {
		err = errors.New("it has no quorum")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.client, r.err = client, err
	switch {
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

// distrust leaves a replica for last, until it next answers a report.
func (r *replica) distrust() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rank = max(r.rank, slow)
}

// ranked returns those that are available, with the best first. Among equals, last comes last. If there are none, it says why.
func (rs *replicas) ranked(last *replica) (available []*replica, _ error) {
	ranks := map[*replica]rank{}
	var failures []error
	for _, r := range rs.all {
		_, rank, err := r.state()
		if ranks[r] = 2 * rank; r == last {
			ranks[r]++
		}
		if rank == unavailable {
			failures = append(failures, fmt.Errorf("%s: %w", r.endpoint, err))
		} else {
			available = append(available, r)
		}
	}
	if len(available) == 0 {
		return nil, errors.Join(failures...)
	}
	slices.SortStableFunc(available, func(a, b *replica) int { return cmp.Compare(ranks[a], ranks[b]) })
	return available, nil
}

// bestRank is that of the first of ranked.
func (rs *replicas) bestRank() rank {
	best := unavailable
	for _, r := range rs.all {
		_, rank, _ := r.state()
		best = min(best, rank)
	}
	return best
}

// stream passes take the pieces of the replica's log, until either fails. Take may be as slow as it likes.
func (r *replica) stream(ctx context.Context, req *api.LogRequest, take func(*api.LogPiece) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("nothing came for %v", r.timeout)) })
	defer silence.Stop()
	client, _, _ := r.state()
	stream, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.ArchiveLog, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err == nil {
		_ = stream.SendMsg(req) // RecvMsg says why it failed.
		err = stream.CloseSend()
	}
	for err == nil {
		piece := new(api.LogPiece)
		if err = stream.RecvMsg(piece); err == nil && piece.AuthEnabled && r.refusesAuth {
			err = errNeedsEncryption
		} else if err == nil {
			silence.Stop()
			capTimes(piece, time.Now())
			err = take(piece)
			silence.Reset(r.timeout)
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// capTimes brings a piece's times back to that of its arrival. An archive's time never falls, so a clock that
// was ahead for a moment would otherwise give its time to all that follows.
func capTimes(piece *api.LogPiece, arrived time.Time) {
	limit := arrived.UnixMicro()
	piece.CurrentUnixMicros = min(piece.CurrentUnixMicros, limit)
	if piece.After != nil {
		piece.After.UnixMicros = min(piece.After.UnixMicros, limit)
	}
	for _, e := range piece.Entries {
		e.Position.UnixMicros = min(e.Position.UnixMicros, limit)
	}
}

// head returns whose log the replica has, and where that ends now.
func (r *replica) head(ctx context.Context) (source *api.LogSource, at Position, _ error) {
	enough := errors.New("enough")
	err := r.stream(ctx, new(api.LogRequest), func(piece *api.LogPiece) error {
		source, at = piece.Source, positionOf(piece.After).seenAt(time.UnixMicro(piece.CurrentUnixMicros))
		return enough
	})
	if !errors.Is(err, enough) {
		return nil, Position{}, fmt.Errorf("%s: %w", r.endpoint, err)
	}
	return source, at, nil
}
