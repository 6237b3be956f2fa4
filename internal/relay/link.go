package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/queue"
)

// unsentBytes is the backlog at which a link is closed, since its voter has stopped reading. It is
// more than all the calls that a relay holds.
const unsentBytes = 2 * doorBytes

// A voter is an address to keep a link to.
type voter struct {
	url, address string
	tls          *tls.Config // nil for plain text
	link         *link       // nil between attempts
	redialAt     time.Time
	failing      bool
	cluster      uint64 // the one that it last said it was in
}

func newVoter(url string, config *tls.Config) (*voter, error) {
	scheme, address, ok := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	if !ok {
		scheme, address = "", scheme
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil || scheme != "" && scheme != "http" && scheme != "https" {
		return nil, fmt.Errorf("the endpoint %q is not of the form http://host:port", url)
	}
	v := &voter{url: url, address: address}
	if scheme == "https" || scheme == "" && config != nil {
		if v.tls = config.Clone(); v.tls == nil {
			v.tls = new(tls.Config)
		}
		if v.tls.NextProtos = nil; v.tls.ServerName == "" {
			v.tls.ServerName = host
		}
	}
	return v, nil
}

// A link is one connection to a voter, from the start of dialling.
type link struct {
	voter  *voter
	cancel context.CancelFunc
	outbox *queue.Queue[[]byte]

	// The loop's.
	closed       bool
	notice       *api.Notice // nil until the first
	applied      uint64
	heardAt      time.Time
	grade        grade
	calls, feeds int
	out          []byte // frames of this pass of the loop
}

func (l *link) enqueue(kind api.Kind, m api.Message) {
	if !l.closed {
		l.out = api.AppendFrame(l.out, kind, m)
	}
}

func (r *Relay) connect(ctx context.Context, v *voter) {
	ctx, cancel := context.WithCancel(ctx)
	l := &link{voter: v, cancel: cancel, outbox: queue.New[[]byte](unsentBytes), heardAt: r.now, grade: unusable}
	v.link = l
	r.running.Go(func() {
		err := r.converse(ctx, l)
		r.inbox.Force(event{do: func() { r.fail(l, err) }})
	})
}

// converse connects, and reads until the connection ends.
func (r *Relay) converse(ctx context.Context, l *link) error {
	socket, err := (&net.Dialer{Control: peer.TuneSocket}).DialContext(ctx, "tcp", l.voter.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	conn := socket
	if l.voter.tls != nil {
		conn = tls.Client(socket, l.voter.tls)
	}
	if _, err := io.WriteString(conn, api.Preface); err != nil {
		return err
	}
	r.running.Go(func() {
		defer l.cancel()
		l.write(ctx, conn)
	})
	for frames := api.NewFrameReader(conn, api.MaxServerFrameBytes); ; {
		kind, message, err := frames.Next()
		if err != nil {
			return err
		}
		if !r.inbox.Put(event{link: l, kind: kind, message: frames.Keep(message)}, len(message)+overheadBytes) {
			return nil
		}
	}
}

func (l *link) write(ctx context.Context, conn net.Conn) {
	var batches [][]byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.outbox.Ready():
		}
		batches = l.outbox.Take(batches)
		if _, err := (*net.Buffers)(new(batches)).WriteTo(conn); err != nil {
			return
		}
	}
}

// receive handles a frame, whose memory it keeps.
func (r *Relay) receive(l *link, kind api.Kind, message []byte) {
	if l.closed {
		return
	}
	l.heardAt = r.now
	var err error
	switch kind {
	case api.Kind_KIND_ANSWER:
		var a api.Answer
		if err = a.UnmarshalVTUnsafe(message); err == nil {
			r.answered(l, &a)
		}
	case api.Kind_KIND_WATCH_DATA:
		var data api.WatchData
		if err = data.UnmarshalVTUnsafe(message); err == nil {
			err = r.watched(l, &data)
		}
	case api.Kind_KIND_NOTICE:
		n := new(api.Notice)
		if err = n.UnmarshalVTUnsafe(message); err == nil {
			err = r.noticed(l, n)
		}
	case api.Kind_KIND_GOODBYE:
		var why api.Failure
		if err = why.UnmarshalVTUnsafe(message); err == nil {
			err = why.Err()
		}
	}
	if err != nil {
		r.fail(l, err)
	}
}
