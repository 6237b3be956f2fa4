package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A duplex is a stream of watches or renewals, as its h2.Handler sees it. It is an h2.Stream, which
// describes these methods, or else a localDuplex.
type duplex interface {
	Poll() (message []byte, found bool, err error)
	Push(parts ...[]byte)
	Lend(parts ...[]byte)
	Drained() bool
	Keep(bytes int) bool
	TakeArrival() time.Duration
	Wake(poll.Urgency)
	Finish(error)
	Redirect(error)
}

// steerable returns s if its caller is etcd's Go client, which can be sent to its other endpoints, and otherwise nil.
func steerable(s *h2.Stream) *h2.Stream {
	if !s.EtcdClient() {
		return nil
	}
	return s
}

// maxLocalRenewalBytes bounds the pipeline of a local caller's stream, which is charged to no share. Beyond it the stream is not read.
const maxLocalRenewalBytes = 128 << 10

// A localDuplex runs a handler for a local caller, on that call's goroutine. So it can wait for each response
// to be taken, and queues none. Only Wake may be called from elsewhere.
type localDuplex struct {
	stream   grpc.ServerStream
	woken    chan struct{}
	requests chan localRequest
	readErr  error // once the requests have ended

	finished bool
	err      error
}

type localRequest struct {
	data []byte
	err  error
}

func newLocalDuplex(stream grpc.ServerStream) *localDuplex {
	return &localDuplex{stream: stream, woken: make(chan struct{}, 1), requests: make(chan localRequest, 1)}
}

// serveLocally steps h until the call ends, and then closes it. Ctx must end no later than the call's own.
func (g *generation) serveLocally(ctx context.Context, d *localDuplex, h h2.Handler) error {
	defer h.Close()
	leaderLost := g.streamLeader.lostFor(ctx)
	go func() {
		defer g.contain(func(err error) { d.pass(localRequest{err: err}) })
		for more := true; more; {
			var r localRequest
			r.err = d.stream.RecvMsg(&r.data)
			more = d.pass(r) && r.err == nil
		}
	}()
	for h.Step(); !d.finished; h.Step() {
		select {
		case <-d.woken:
		case <-g.retired:
			return errTryElsewhere
		case <-leaderLost:
			return rpctypes.ErrGRPCNoLeader
		case <-ctx.Done():
			return contextError(ctx)
		}
	}
	return d.err
}

// pass waits until the handler has taken the last request, and reports false if the call ends first.
func (d *localDuplex) pass(r localRequest) bool {
	select {
	case d.requests <- r:
		signal(d.woken)
		return true
	case <-d.stream.Context().Done():
		return false
	}
}

func (d *localDuplex) Poll() (message []byte, found bool, _ error) {
	select {
	case r := <-d.requests:
		d.readErr = r.err
		return r.data, r.err == nil, r.err
	default:
		return nil, false, d.readErr
	}
}

func (d *localDuplex) Push(parts ...[]byte) {
	if d.finished {
		return
	}
	if err := d.stream.SendMsg(encoded(parts)); err != nil {
		d.Finish(err)
	}
}

func (d *localDuplex) Finish(err error) {
	if !d.finished {
		d.finished, d.err = true, err
	}
}

func (d *localDuplex) Lend(parts ...[]byte)       { d.Push(parts...) }
func (d *localDuplex) Drained() bool              { return true }
func (d *localDuplex) Keep(bytes int) bool        { return bytes < maxLocalRenewalBytes }
func (d *localDuplex) TakeArrival() time.Duration { return takeArrival(d.stream.Context()) }
func (d *localDuplex) Wake(poll.Urgency)          { signal(d.woken) }
func (d *localDuplex) Redirect(err error)         { d.Finish(err) }
