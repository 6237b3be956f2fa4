package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
)

const (
	// bareTick is how often a bare client writes. The wait for it counts in a command's latency.
	bareTick = time.Millisecond
	// maxBareCalls may be in flight from one bare client. A command beyond that counts as failed.
	maxBareCalls = 4096
)

var errUnanswered = errors.New("no answer had come when the run ended")

// A bareClient offers more load for a core than the client library can. It has one connection, writes all that has fallen due
// at once, and runs each command as a coroutine, with no timer and no wake-up. Its commands, and their record, are any client's.
//
// Invariants:
//   - A request is sent once. One that is turned down, or whose connection fails, is a failure of unknown outcome.
//   - A coroutine runs only while whoever resumed it holds the mutex.
type bareClient struct {
	perform func(job)

	mu       sync.Mutex
	broken   error
	session  uint64
	sequence uint64 // of the latest command with an identity; its request's ID is twice that
	lowest   uint64 // no lower one is unanswered
	born     uint64 // the highest index that the replica has told of
	reads    uint64 // their requests have odd IDs
	out      []byte
	running  *coroutine
	waiting  map[uint64]*coroutine // by request
	idle     []*coroutine

	// Scratch space.
	request api.Request
	command api.Command
}

// A coroutine runs one job after another.
type coroutine struct {
	resume func() (struct{}, bool)
	pause  func(struct{}) bool
	stop   func()
	job    job
	answer *api.Answer // valid until it pauses again; nil if the connection has failed
}

// driveBare is drive for a bare client. It returns when every command has ended.
func (g *Generator) driveBare(ctx context.Context, n int, start time.Time) {
	b := &bareClient{session: rand.Uint64() | 1, waiting: map[uint64]*coroutine{}}
	c := caller{Generator: g, Client: b.asClient(), ctx: context.Background()}
	b.perform = func(j job) { g.ended(j, start, c.command(j)) }
	conn, reading := b.connect(ctx, g.Endpoints[n%len(g.Endpoints)], g.Scenario.Timeout.Duration())
	end := start.Add(g.Scenario.Seconds.Duration() + g.Scenario.Timeout.Duration())
	ctx, cancel := context.WithDeadline(ctx, end)
	if conn != nil {
		context.AfterFunc(ctx, func() {
			b.fail(errUnanswered)
			conn.Close()
		})
	}
	jobs := g.scheduleOf(n)
	next, more := jobs.next()
	var out []byte
	for inFlight := 0; (more || inFlight > 0) && sleep(ctx, bareTick); {
		b.mu.Lock()
		for now := time.Since(start); more && next.due <= now; next, more = jobs.next() {
			if !b.begin(next) {
				g.ended(next, start, errBacklog)
			}
		}
		out, b.out = b.out, out[:0]
		inFlight = len(b.waiting)
		b.mu.Unlock()
		if len(out) > 0 {
			_, _ = conn.Write(out) // The reader finds any failure.
		}
	}
	for ; more && !time.Now().Before(end); next, more = jobs.next() { // The replica had stopped reading.
		g.ended(next, start, errBacklog)
	}
	cancel()
	reading.Wait()
	for _, co := range b.idle {
		co.stop()
	}
}

// connect starts a reader once the replica serves. If it returns no connection, every request fails with the reason.
func (b *bareClient) connect(ctx context.Context, endpoint string, timeout time.Duration) (net.Conn, *sync.WaitGroup) {
	reading := new(sync.WaitGroup)
	conn, err := dial.TCP(ctx, &net.Dialer{Timeout: timeout}, strings.TrimPrefix(endpoint, "http://"))
	if err != nil {
		b.fail(err)
		return nil, reading
	}
	frames := api.NewFrameReader(dial.QuietReader(conn), api.MaxServerFrameBytes)
	defer time.AfterFunc(timeout, func() { conn.Close() }).Stop()
	_, err = conn.Write([]byte(api.Preface))
	for err == nil && b.born == 0 {
		err = b.readFrame(frames)
	}
	reading.Go(func() {
		for err == nil {
			err = b.readFrame(frames)
		}
		b.fail(err)
	})
	return conn, reading
}

func (b *bareClient) readFrame(frames *api.FrameReader) error {
	kind, message, err := frames.Next()
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch kind {
	case api.Kind_KIND_NOTICE:
		var n api.Notice
		err = n.UnmarshalVTUnsafe(message)
		b.born = max(b.born, n.Applied)
	case api.Kind_KIND_ANSWER:
		var a api.Answer
		if err = a.UnmarshalVTUnsafe(message); err == nil {
			b.born = max(b.born, a.Index)
			err = b.deliver(a.Id, &a)
		}
	default:
		err = fmt.Errorf("a bare client got a frame of kind %v", kind)
	}
	return err
}

// fail ends every request, and those to come.
func (b *bareClient) fail(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.broken == nil {
		b.broken = err
	}
	for id := range b.waiting {
		_ = b.deliver(id, nil) // It is waiting.
	}
}

func (b *bareClient) deliver(id uint64, a *api.Answer) error {
	b.running = b.waiting[id]
	if b.running == nil {
		return errors.New("a bare client got an answer to no request")
	}
	delete(b.waiting, id)
	b.running.answer = a
	b.running.resume()
	return nil
}

// begin runs a job until its first request is queued. It reports false if too many are in flight.
func (b *bareClient) begin(j job) bool {
	if len(b.waiting) >= maxBareCalls {
		return false
	}
	if last := len(b.idle) - 1; last >= 0 {
		b.running, b.idle = b.idle[last], b.idle[:last]
	} else {
		b.running = b.newCoroutine()
	}
	b.running.job = j
	b.running.resume()
	return true
}

func (b *bareClient) newCoroutine() *coroutine {
	co := new(coroutine)
	co.resume, co.stop = iter.Pull(func(pause func(struct{}) bool) {
		co.pause = pause
		for more := true; more; more = pause(struct{}{}) {
			b.perform(co.job)
			b.idle = append(b.idle, co)
		}
	})
	return co
}

// exchange queues a request, and pauses its coroutine until the answer has come.
func (b *bareClient) exchange(op api.Op, in, out proto.Message) error {
	if b.broken != nil {
		return b.broken
	}
	body, err := proto.MarshalOptions{}.MarshalAppend(b.command.Body[:0], in)
	if err != nil {
		return err
	}
	b.command = api.Command{Op: op, Body: body}
	b.request = api.Request{Id: b.identify(&b.command), Command: &b.command}
	b.out = api.AppendFrame(b.out, api.Kind_KIND_REQUEST, &b.request)
	co := b.running
	b.waiting[b.request.Id] = co
	co.pause(struct{}{})

	switch a := co.answer; {
	case a == nil:
		return b.broken
	case a.Outcome != api.Outcome_OUTCOME_FINAL:
		return fmt.Errorf("%v: %s", a.Outcome, a.Failure.GetMessage())
	case a.Failure != nil:
		return a.Failure.Err()
	default:
		return proto.Unmarshal(a.Body, out)
	}
}

// identify gives any command but a read its identity, and returns an ID for its request.
func (b *bareClient) identify(c *api.Command) uint64 {
	if c.Op == api.Op_OP_RANGE {
		b.reads++
		return 2*b.reads + 1
	}
	b.sequence++
	for b.lowest < b.sequence && b.waiting[2*b.lowest] == nil {
		b.lowest++
	}
	c.Session, c.Sequence = b.session, b.sequence
	c.Born, c.LowestUnanswered = b.born, b.lowest
	return 2 * b.sequence
}
