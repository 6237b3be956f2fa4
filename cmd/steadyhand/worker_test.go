package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// A plainWorker uses gRPC as a worker in any language might: one endpoint, one stream of renewals, one watch, and no retry of anything.
// It keeps writing one key, so the key's versions show a write that ran twice, and an event that was missed.
type plainWorker struct {
	key             []byte
	conn            *grpc.ClientConn
	written, seen   atomic.Int64
	slowest         time.Duration
	stopWriting     func()
	writer, streams sync.WaitGroup

	mu       sync.Mutex
	failures []error
}

const workerTTL = 10 * time.Second

func startPlainWorker(ctx context.Context, t *testing.T, target, key string) *plainWorker {
	conn, err := grpc.NewClient(target, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDisableRetry())
	must(t, err)
	ctx, cancel := context.WithCancel(ctx)
	w := &plainWorker{key: []byte(key), conn: conn}
	t.Cleanup(func() { cancel(); w.writer.Wait(); w.streams.Wait(); conn.Close() })
	lease, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(workerTTL / time.Second)})
	must(t, err)
	w.streams.Go(func() { w.fail("renewing", w.renew(ctx, lease.ID)) })
	w.streams.Go(func() { w.fail("watching", w.watch(ctx, lease.Header.Revision+1)) })
	eventually(t, func() error { return errors.Join(w.failed(), w.put(ctx, lease.ID)) })
	var stopped atomic.Bool
	w.stopWriting = func() { stopped.Store(true); w.writer.Wait() }
	w.writer.Go(func() {
		for ; !stopped.Load() && w.failed() == nil; time.Sleep(50 * time.Millisecond) {
			w.fail("writing", w.put(ctx, lease.ID))
		}
	})
	return w
}

func (w *plainWorker) fail(doing string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failures = append(w.failures, fmt.Errorf("%s %s: %w", doing, w.key, err))
	}
}

func (w *plainWorker) failed() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.failures...)
}

func (w *plainWorker) put(ctx context.Context, lease int64) error {
	ctx, cancel := context.WithTimeout(ctx, workerTTL)
	defer cancel()
	began := time.Now()
	if _, err := pb.NewKVClient(w.conn).Put(ctx, &pb.PutRequest{Key: w.key, Lease: lease}); err != nil {
		return err
	}
	w.slowest = max(w.slowest, time.Since(began))
	return w.checkVersion(ctx, w.written.Add(1))
}

func (w *plainWorker) checkVersion(ctx context.Context, want int64) error {
	got, err := pb.NewKVClient(w.conn).Range(ctx, &pb.RangeRequest{Key: w.key})
	if err == nil && (len(got.Kvs) != 1 || got.Kvs[0].Version != want) {
		err = fmt.Errorf("after %d writes it read %v", want, got.Kvs)
	}
	return err
}

func (w *plainWorker) renew(ctx context.Context, lease int64) error {
	stream, err := pb.NewLeaseClient(w.conn).LeaseKeepAlive(ctx)
	for err == nil {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv has the reason.
		var renewed *pb.LeaseKeepAliveResponse
		if renewed, err = stream.Recv(); err == nil && renewed.TTL <= 0 {
			return errors.New("the lease has expired")
		}
		select {
		case <-ctx.Done():
		case <-time.After(workerTTL / 3):
		}
	}
	return err
}

func (w *plainWorker) watch(ctx context.Context, from int64) error {
	stream, err := pb.NewWatchClient(w.conn).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: w.key, StartRevision: from}}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: create}) // Recv has the reason.
	for {
		resp, err := stream.Recv()
		if err != nil || resp.Canceled {
			return errors.Join(err, errors.New("it ended. "+resp.GetCancelReason()))
		}
		for _, e := range resp.Events {
			if want := w.seen.Add(1); e.Kv.Version != want {
				return fmt.Errorf("event %d was %v", want, e)
			}
		}
	}
}

// progresses waits until a write that has yet to begin has been answered, and its event seen.
func (w *plainWorker) progresses(t *testing.T) {
	t.Helper()
	w.sees(t, w.written.Load()+2)
}

func (w *plainWorker) sees(t *testing.T, want int64) {
	t.Helper()
	eventually(t, func() error {
		if must(t, w.failed()); w.seen.Load() < want {
			return fmt.Errorf("%s has seen %d events of %d", w.key, w.seen.Load(), want)
		}
		return nil
	})
}

// finish requires that nothing has failed, and that each write ran once.
func (w *plainWorker) finish(ctx context.Context, t *testing.T) {
	t.Helper()
	w.progresses(t)
	w.stopWriting()
	must(t, errors.Join(w.failed(), w.checkVersion(ctx, w.written.Load())))
	t.Logf("%s: %d writes, the slowest in %v", w.key, w.written.Load(), w.slowest.Round(time.Millisecond))
}
