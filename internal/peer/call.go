package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// keepSending carries one lane's messages to a peer until ctx ends.
func (t *Transport) keepSending(ctx context.Context, to *route, lane wire.Lane) {
	for ctx.Err() == nil {
		calling, connected := context.WithCancel(ctx)
		sentBack := make(chan struct{})
		go func() { t.sendBack(calling, to, lane); close(sentBack) }()
		l := t.keepCalling(ctx, to, lane)
		connected()
		if <-sentBack; l == nil {
			return
		}
		t.use(ctx, l, to, lane)
		pause(ctx, redialEvery)
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// use sends and receives on a connection that this replica made, until it or ctx ends.
func (t *Transport) use(ctx context.Context, l *link, to *route, lane wire.Lane) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	to.dialled[lane].Store(l)
	defer to.dialled[lane].Store(nil)
	go func() {
		defer close(l.ended)
		t.complain(l.RemoteAddr().String(), t.receive(l, to, lane))
	}()
	_ = t.send(ctx, l, to, lane)
}

// sendBack carries a lane's messages on the connection that the peer made, if there is one, until ctx ends.
// So a member that can call but cannot be called still takes part.
func (t *Transport) sendBack(ctx context.Context, to *route, lane wire.Lane) {
	to.discard(lane) // whatever is still wanted will be sent again, and more up to date
	for pause(ctx, sendBackAfter); ctx.Err() == nil; pause(ctx, redialEvery) {
		l := to.accepted[lane].Load()
		if l == nil {
			to.discard(lane)
			continue
		}
		sent := make(chan struct{})
		stop := context.AfterFunc(ctx, func() {
			select {
			case <-sent:
			case <-time.After(stuckTimeout): // the lane's own connection is waiting
				_ = l.Close()
			}
		})
		warning := time.AfterFunc(complainEvery, func() {
			if lane == wire.Log {
				t.cfg.Log.Warn("a peer cannot be called, so its own connections carry messages both ways", "address", strings.Join(to.addresses, ","))
			}
		})
		if err := t.send(ctx, l, to, lane); err != nil {
			_ = l.Close()
		}
		close(sent)
		stop()
		warning.Stop()
	}
}

// keepCalling returns a connection on which the peer has answered the greeting, or nil once ctx has ended.
func (t *Transport) keepCalling(ctx context.Context, to *route, lane wire.Lane) *link {
	timeout := helloTimeout
	var failures *outage
	if lane == wire.Control { // One lane speaks for all.
		failures = newOutage(t.cfg.Log)
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		first := attempt % len(to.addresses)
		socket, address, err := t.dialAny(ctx, slices.Concat(to.addresses[first:], to.addresses[:first]), failures)
		if err == nil {
			var l *link
			if l, err = t.greet(ctx, socket, address, to, lane, timeout); err == nil {
				return l
			}
			_ = socket.Close()
			t.complain(address, err)
			failures.note(address, err)
		}
		if timeout = min(2*timeout, maxHelloTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			timeout = helloTimeout
		}
		pause(ctx, redialEvery)
	}
	return nil
}

// dialAny dials the addresses in turn, each beside those that have yet to answer. It returns the first
// connection, or an error once no dial is left running.
func (t *Transport) dialAny(ctx context.Context, addresses []string, failures *outage) (_ net.Conn, address string, _ error) {
	type result struct {
		socket  net.Conn
		address string
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, next := make(chan result), time.After(0)
	for begun, running := 0, 0; ; {
		select {
		case <-next:
			go func(address string) {
				socket, err := dial.TCP(ctx, &net.Dialer{Timeout: stuckTimeout, Control: t.tune}, address)
				select {
				case results <- result{socket, address, err}:
				case <-ctx.Done():
					if err == nil {
						_ = socket.Close()
					}
				}
			}(addresses[begun%len(addresses)])
			begun, running, next = begun+1, running+1, time.After(dialAlone)
		case r := <-results:
			failures.note(r.address, r.err)
			if running--; r.err == nil || running == 0 {
				return r.socket, r.address, r.err
			}
		case <-ctx.Done():
			return nil, "", ctx.Err()
		}
	}
}

// greet makes a new connection ready for use, within the time given.
func (t *Transport) greet(ctx context.Context, socket net.Conn, address string, to *route, lane wire.Lane, timeout time.Duration) (*link, error) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	began := time.Now()
	_ = socket.SetDeadline(began.Add(timeout))
	hello := &wire.Hello{
		ClusterId: t.cfg.ClusterID, From: t.cfg.ID, To: to.id, Lane: uint32(lane),
		ClientUrls: t.cfg.ClientURLs, Roster: t.peers.Load().roster,
	}
	if t.cfg.Greet != nil {
		t.cfg.Greet(hello)
	}
	l, answer, err := t.exchange(ctx, socket, address, hello, func(notice *wire.Hello) {
		if notice.ClusterId == t.cfg.ClusterID && notice.From == to.id {
			to.startingUntil.Store(new(began.Add(timeout + helloTimeout))) // by when the next call has had one
		}
	})
	if !errors.Is(err, os.ErrDeadlineExceeded) { // It has started, or stopped.
		to.startingUntil.Store(nil)
	}
	if err != nil {
		return nil, err
	}
	if t.noteRoster(answer); answer.Refusal != "" {
		return nil, fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	}
	t.noteClientURLs(to.id, answer)
	_ = l.SetDeadline(time.Time{})
	l.roundTrip = time.Since(began)
	l.flow.timed(l.roundTrip)
	return l, nil
}

// exchange secures a new connection, sends a greeting on it, and returns the answer.
func (t *Transport) exchange(
	ctx context.Context, conn net.Conn, address string, hello *wire.Hello, noticed func(*wire.Hello),
) (l *link, answer *wire.Hello, err error) {
	if t.cfg.Secure != nil {
		if conn, err = t.cfg.Secure(ctx, conn, address); err != nil {
			return nil, nil, err
		}
	}
	l = newLink(conn)
	if err := writeHello(l, hello); err != nil {
		return nil, nil, err
	}
	answer, err = readAnswer(l, noticed)
	l.checked = answer.GetChecked()
	return l, answer, err
}
