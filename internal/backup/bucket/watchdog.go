package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/api/dial"
)

// This file times requests to S3 by their progress, and not by their length, so that a link of any speed will do.
//
// A request in which no byte moves for a few seconds is abandoned, and S3's client repeats it on another connection.
// Each repetition gets twice as long, since the store may only be slow. After the last, the whole operation fails.

const (
	// firstPatience is for one object's request, which S3 answers in well under a second. The others have the store list
	// names or join parts, and begin with twice as much.
	firstPatience = 5 * time.Second
	// lastPatience makes the silences of one request add up to over a minute.
	lastPatience = 40 * time.Second
	// lookEvery is how often a request's progress is sampled.
	lookEvery = firstPatience / 10
)

var (
	errSilent  = errors.New("the object store went silent")
	errStalled = errors.New("the object store did not answer for a minute")
)

// An operation is one call of a Bucket, which may take many requests. They find it in their context.
type operation struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// streams leaves a response's body to the caller, who must resume it if it breaks. Otherwise it is read as part of the request.
	streams bool

	mu       sync.Mutex
	patience map[string]time.Duration // by URL, for the requests that have been silent
}

type operationKey struct{}

func newOperation(ctx context.Context) *operation {
	o := &operation{patience: map[string]time.Duration{}}
	o.ctx, o.cancel = context.WithCancelCause(context.WithValue(ctx, operationKey{}, o))
	return o
}

func (o *operation) patienceFor(req *http.Request) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	first := firstPatience
	if req.URL.RawQuery != "" {
		first *= 2
	}
	return cmp.Or(o.patience[req.URL.String()], first)
}

// noteSilence is told that a request has been abandoned.
func (o *operation) noteSilence(req *http.Request, patience time.Duration) {
	if patience >= lastPatience {
		o.cancel(errStalled)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.patience[req.URL.String()] = 2 * patience
}

// A watchedTransport gives each request a watchdog.
type watchedTransport struct{ next http.RoundTripper }

func (t watchedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	o := req.Context().Value(operationKey{}).(*operation)
	w := &watchdog{operation: o, request: req}
	w.ctx, w.cancel = context.WithCancelCause(req.Context())
	w.waiting.Store(true)
	go w.run()
	sent := req.Clone(httptrace.WithClientTrace(w.ctx, &httptrace.ClientTrace{GotConn: w.noteConn}))
	if req.Body != nil && req.Body != http.NoBody {
		sent.Body = countedBody{req.Body, &w.sent}
	}
	resp, err := t.next.RoundTrip(sent)
	if err != nil {
		defer w.cancel(nil)
		return nil, cmp.Or(context.Cause(w.ctx), err)
	}
	w.waiting.Store(false)
	resp.Body = watchedBody{countedBody{resp.Body, &w.received}, w}
	if o.streams {
		return resp, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// A watchdog ends one request once it has waited too long with no progress.
type watchdog struct {
	operation *operation
	request   *http.Request
	ctx       context.Context
	cancel    context.CancelCauseFunc

	socket         atomic.Pointer[syscall.RawConn]
	sent, received atomic.Int64 // bytes of the two bodies
	waiting        atomic.Bool  // false between two reads of the response, when the caller may take its time
}

func (w *watchdog) noteConn(info httptrace.GotConnInfo) {
	conn := info.Conn
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(syscall.Conn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			w.socket.Store(&socket)
		}
	}
}

// delivered leaves out what is still in the socket, which takes megabytes at once.
func (w *watchdog) delivered() int64 {
	if socket := w.socket.Load(); socket != nil {
		return w.sent.Load() - int64(dial.UnackedBytes(*socket))
	}
	return w.sent.Load()
}

func (w *watchdog) run() {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	patience := w.operation.patienceFor(w.request)
	var delivered, received int64
	// A proxy may hold much of a body that it has acknowledged. So a body that was slow to send earns as much time again.
	var silence, sending time.Duration
	for silence < patience+min(sending, lastPatience) {
		select {
		case <-w.ctx.Done():
			return
		case <-ticker.C:
		}
		silence += lookEvery
		if now := w.delivered(); now != delivered {
			delivered, sending, silence = now, sending+silence, 0
		}
		if now := w.received.Load(); now != received || !w.waiting.Load() {
			received, silence = now, 0
		}
	}
	w.operation.noteSilence(w.request, patience)
	w.cancel(errSilent)
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	b.bytes.Add(int64(n))
	return n, err
}

// A watchedBody is a response's. Closing it ends its watchdog.
type watchedBody struct {
	body     io.ReadCloser
	watchdog *watchdog
}

func (b watchedBody) Read(into []byte) (int, error) {
	b.watchdog.waiting.Store(true)
	defer b.watchdog.waiting.Store(false)
	n, err := b.body.Read(into)
	if err != nil && !errors.Is(err, io.EOF) {
		// Only the text is kept, since age takes io.ErrUnexpectedEOF for the end of a file that has been cut.
		err = fmt.Errorf("the connection to the object store broke: %s", cmp.Or(context.Cause(b.watchdog.ctx), err).Error())
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.watchdog.cancel(nil)
	return b.body.Close()
}
