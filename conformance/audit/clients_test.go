package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

const callTimeout = 3 * time.Second

// A way is a client, with the name of its route to the cluster.
type way struct {
	*clientv3.Client
	name    string
	kind    target.Client
	timeout time.Duration
}

func (r *run) connect(kind target.Client, route, user string, endpoints []string) way {
	// Redialling at once lets a client ask a replica in the first moments after its restart.
	redial := backoff.Config{BaseDelay: 5 * time.Millisecond, Multiplier: 1.2, MaxDelay: 50 * time.Millisecond}
	cfg := clientv3.Config{
		Endpoints: endpoints, DialTimeout: patience, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: callTimeout}),
		},
	}
	if r.auth {
		cfg.Username, cfg.Password = user, user
	}
	connect := clientv3.New
	if kind == target.Native {
		connect = client.New
	}
	cli, err := connect(cfg)
	r.must(err)
	r.t.Cleanup(func() { cli.Close() })
	return way{cli, string(kind) + " to " + route, kind, callTimeout}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// newValue returns a value that no other call has.
func (r *run) newValue(padding int) string {
	value := fmt.Sprint(r.serial.Add(1))
	if padding > 0 {
		value += " " + strings.Repeat("x", padding)
	}
	return value
}

// do makes a call once, and records it.
func (r *run) do(w way, c call) call {
	c.start = r.now()
	c, _ = r.attempt(context.Background(), w.timeout, w, c)
	return r.keep(c)
}

// doHastily gives a write too little time, and then repeats it under the same identity by other ways.
func (r *run) doHastily(rng *rand.Rand, c call) call {
	c.start = r.now()
	haste := time.Duration(rng.Int64N(int64(4 * time.Millisecond)))
	w := pick(rng, r.ways)
	if w.kind == target.Stock {
		name := fmt.Sprintf("audit-%d:1:%d", r.serial.Add(1), r.index.Load())
		ctx := metadata.AppendToOutgoingContext(context.Background(), "steadyhand-request-id", name)
		first, _ := r.attempt(ctx, haste, w, c)
		if first.outcome == answered { // The second copy must then get the same answer.
			r.keep(first)
		}
		return r.repeat(ctx, r.another(rng, w), c)
	}
	first, err := r.attempt(context.Background(), haste, w, c)
	var doubt *client.UnknownOutcomeError
	if !errors.As(err, &doubt) {
		return r.keep(first)
	}
	return r.repeat(client.WithIdentity(context.Background(), doubt.Identity), r.another(rng, w), c)
}

func (r *run) another(rng *rand.Rand, like way) way {
	for {
		w := pick(rng, r.ways)
		if w.kind == like.kind {
			return w
		}
	}
}

// repeat sends a second copy, whose refusal says nothing of the first.
func (r *run) repeat(ctx context.Context, w way, c call) call {
	c, _ = r.attempt(ctx, w.timeout, w, c)
	c.way += ", repeated"
	if c.outcome == refused {
		c.outcome = unknown
	}
	return r.keep(c)
}

func (r *run) keep(c call) call {
	c.value = shorten(c.value)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.calls = append(r.rec.calls, c)
	r.highest.Store(max(r.highest.Load(), c.revision))
	return c
}

// attempt sends a call, and returns it with the answer filled in.
func (r *run) attempt(ctx context.Context, timeout time.Duration, w way, c call) (call, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := w.Do(ctx, c.op())
	c.way, c.end = w.name, r.now()
	if err != nil {
		c.outcome, c.err = classify(w.kind, err), err.Error()
		return c, err
	}
	c.succeeded = true
	switch {
	case resp.Put() != nil:
		c.revision = resp.Put().Header.Revision
	case resp.Del() != nil:
		c.revision, c.deleted = resp.Del().Header.Revision, resp.Del().Deleted
	case resp.Get() != nil:
		c.revision, c.read = resp.Get().Header.Revision, c.read.with((*pb.RangeResponse)(resp.Get()))
	default:
		c.revision, c.succeeded = resp.Txn().Header.Revision, resp.Txn().Succeeded
		for _, part := range resp.Txn().Responses {
			c.deleted += part.GetResponseDeleteRange().GetDeleted()
			if part.GetResponseRange() != nil {
				c.read = c.read.with(part.GetResponseRange())
			}
		}
	}
	return c, nil
}

func (q read) with(resp *pb.RangeResponse) *read {
	q.count = resp.Count
	for _, kv := range resp.Kvs {
		q.sum = entryOf(kv).fold(q.sum)
	}
	return &q
}

// op returns the request. It is a transaction only if it has to be.
func (c call) op() clientv3.Op {
	var ops []clientv3.Op
	for _, key := range c.puts {
		ops = append(ops, clientv3.OpPut(key, c.value, clientv3.WithLease(c.lease)))
	}
	if c.delete != nil {
		ops = append(ops, clientv3.OpDelete(c.delete.key, clientv3.WithRange(c.delete.end)))
	}
	if q := c.read; q != nil {
		options := []clientv3.OpOption{clientv3.WithRange(q.end), clientv3.WithRev(q.at), clientv3.WithLimit(q.limit)}
		if q.countOnly {
			options = append(options, clientv3.WithCountOnly())
		}
		if c.local {
			options = append(options, clientv3.WithSerializable())
		}
		ops = append(ops, clientv3.OpGet(q.key, options...))
	}
	if c.guard != nil {
		return clientv3.OpTxn([]clientv3.Cmp{c.guard.cmp()}, ops, nil)
	}
	if c.ballast > 0 {
		return clientv3.OpTxn(nil, ops, []clientv3.Op{clientv3.OpPut(appPrefix, strings.Repeat("x", c.ballast))})
	}
	if len(ops) == 1 {
		return ops[0]
	}
	return clientv3.OpTxn(nil, ops, nil)
}

func (g guard) cmp() clientv3.Cmp {
	switch g.comparison {
	case modifiedAt:
		return clientv3.Compare(clientv3.ModRevision(g.key), "=", g.revision)
	case createdAt:
		return clientv3.Compare(clientv3.CreateRevision(g.key), "=", g.revision)
	default:
		return clientv3.Compare(clientv3.ModRevision(g.key).WithRange(g.end), "<", g.revision)
	}
}

// classify says what the documents let a client conclude from an error.
func classify(kind target.Client, err error) outcome {
	is := func(known error) bool { return rpctypes.ErrorDesc(err) == rpctypes.ErrorDesc(known) }
	var doubt *client.UnknownOutcomeError
	switch {
	case errors.As(err, &doubt), is(api.ErrForgotten):
		return unknown
	case is(api.ErrResultDropped):
		return applied
	case kind == target.Native, is(api.ErrTooCostly), is(api.ErrTooManyKeys), is(api.ErrNotServing),
		is(rpctypes.ErrTooManyRequests), is(rpctypes.ErrPermissionDenied), is(rpctypes.ErrLeaseNotFound):
		return refused
	default:
		return unknown
	}
}
