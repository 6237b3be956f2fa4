package ports

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

// maxHTTPHeaderLines bounds the number of a request's headers, since each becomes an entry of a map however short it is.
const maxHTTPHeaderLines = 100

// NewHTTPServer returns a server for ServeHTTP, on which no request can hold much for long.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: limitNames(handler), ConnContext: gateway.ConnContext, MaxHeaderBytes: h2.MaxHeaderBytes,
		ReadHeaderTimeout: GreetingTimeout, ReadTimeout: service.HTTPStall,
		IdleTimeout: -1, // To close an idle connection races with its next request, which clients do not repeat.
		ConnState: func(conn net.Conn, state http.ConnState) {
			if c, ok := conn.(*lineCounter); ok && state != http.StateClosed {
				c.restart(state == http.StateNew || state == http.StateIdle)
			}
		},
	}
}

// limitNames refuses a request that names too many trailers or parameters. Like headers they become
// entries of maps, but any number fit on one line.
func limitNames(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Trailer)+strings.Count(r.URL.RawQuery, "&") > maxHTTPHeaderLines {
			r.Trailer = nil
			_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // or the server would wait for the body
			gateway.LeaveBodyUnread(w, r)
			http.Error(w, "too many trailers or parameters", http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		if len(r.TransferEncoding) > 0 {
			bare := *r
			bare.Body, bare.Trailer = trailerless{r.Body, r}, nil
			r = &bare
		}
		handler.ServeHTTP(w, r)
	})
}

// A trailerless body drops the trailers that end it, named beforehand or not. Nothing here reads them.
type trailerless struct {
	io.ReadCloser
	of *http.Request
}

func (b trailerless) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.of.Trailer = nil
	}
	return n, err
}

// ServeHTTP gives server a connection that has been accepted already. It does not wait for it to end.
func ServeHTTP(server *http.Server, conn net.Conn) {
	_ = server.Serve(&oneConn{conn: &lineCounter{impatientConn: impatientConn{Conn: conn}}, address: conn.LocalAddr()})
}

// CloseHTTP lets the requests under way be answered, for a short while, and then closes every connection.
func CloseHTTP(server *http.Server) {
	const grace = 3 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	_ = server.Shutdown(ctx)
	server.Close()
}

// oneConn is a listener that yields one connection, already accepted.
type oneConn struct {
	conn    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.address }

// An impatientConn fails a write that makes no progress. A limit on a whole response would end streams.
type impatientConn struct {
	net.Conn
	written atomic.Int64
}

// Written tells the gateway whether a long write is making progress.
func (c *impatientConn) Written() int64 { return c.written.Load() }

func (c *impatientConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, poll.WriteBytes) {
		_ = c.SetWriteDeadline(time.Now().Add(service.HTTPStall))
		n, err := c.Conn.Write(piece)
		written += n
		c.written.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *impatientConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// A lineCounter fails a request with too many headers before net/http has made anything of them, which has no such limit.
// Of a request that was sent before the last was answered, it misses what the server had read ahead, which is 4 KiB at most.
type lineCounter struct {
	impatientConn
	exceeded bool

	mu       sync.Mutex // A stream's body may be read after its handler has returned.
	counting bool
	lines    int
	inLine   bool
}

var errTooManyHeaders = errors.New("too many headers")

// Arrival tells the gateway when the request that has just been read came, as package arrival has that.
func (c *lineCounter) Arrival() time.Duration {
	if own, ok := c.Conn.(*rewoundConn); ok {
		return own.accepted.Backdate(arrival.Now() - rawtcp.InputAge(own.socket))
	}
	return 0
}

func (c *lineCounter) restart(counting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counting, c.lines, c.inLine = counting, 0, false
}

func (c *lineCounter) Read(p []byte) (int, error) {
	if c.exceeded {
		return 0, errTooManyHeaders
	}
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := 0; i < n && c.counting; i++ {
		switch {
		case p[i] != '\n':
			c.inLine = c.inLine || p[i] != '\r'
		case !c.inLine:
			c.counting = c.lines == 0 // Otherwise the body follows.
		case c.lines == maxHTTPHeaderLines:
			c.exceeded = true
			return i + 1, nil
		default:
			c.lines, c.inLine = c.lines+1, false
		}
	}
	return n, err
}

// A rewoundConn gives back the bytes that were read to tell its protocol.
type rewoundConn struct {
	net.Conn
	unread []byte
	leave  func()

	socket   net.Conn // beneath any TLS
	accepted arrival.Connection
}

func (c *rewoundConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *rewoundConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *rewoundConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
