package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// A promptConn reads the server's settings, and no more until it has sent a put of "k".
type promptConn struct {
	net.Conn
	settings io.Reader
	sent     context.Context
	proceed  func()
}

func (c *promptConn) Read(p []byte) (int, error) {
	if c.settings == nil {
		var head bytes.Buffer
		frame, err := http2.ReadFrameHeader(io.TeeReader(c.Conn, &head))
		if err != nil {
			return 0, err
		}
		c.settings = io.MultiReader(&head, io.LimitReader(c.Conn, int64(frame.Length)))
	}
	if n, _ := c.settings.Read(p); n > 0 {
		return n, nil
	}
	<-c.sent.Done()
	return c.Conn.Read(p)
}

func (c *promptConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, encode(&pb.PutRequest{Key: []byte("k")})) {
		defer c.proceed()
	}
	return c.Conn.Write(p)
}

func (c *promptConn) Close() error {
	c.proceed()
	return c.Conn.Close()
}

// promptClient is stockClient, but however busy the machine is, a put of "k" that is waiting does not miss its opening.
func promptClient(t *testing.T, replicas ...*fixture) *clientv3.Client {
	return dialStockClient(t, replicas, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		sent, proceed := context.WithCancel(t.Context())
		return &promptConn{Conn: conn, sent: sent, proceed: proceed}, nil
	}))
}

// sendAwayOne returns a client of two servers, once it is in the lobby of the second.
func sendAwayOne(t *testing.T, connect func(*testing.T, ...*fixture) *clientv3.Client) (cli *clientv3.Client, healthy, slow *fixture) {
	healthy, slow = start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	slow.answerAll(t, service.Answer{})
	cli = connect(t, healthy, slow)
	slow.keepAdopting(t, Slow)
	for n := 0; slow.inLobby() == 0; n++ {
		if _, err := cli.Put(t.Context(), "k", fmt.Sprint(n)); err != nil {
			t.Fatal(err)
		}
	}
	return cli, healthy, slow
}

func TestAClientThatWasSentAwayStaysAwayWhileTheReplicaIsSlow(t *testing.T) {
	t.Parallel()
	const handshakeTimeout, samples = 20 * time.Second, 100
	_, _, slow := sendAwayOne(t, stockClient)
	time.Sleep(handshakeTimeout)
	away := 0
	for range samples {
		time.Sleep(20 * time.Millisecond)
		away += slow.inLobby()
	}
	if away < samples/2 {
		t.Errorf("it was in the lobby in %d samples of %d", away, samples)
	}
}

func TestACrowdThatCameTogetherDialsAgainInTimeAndAtAnEvenPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const guests, looks = 3000, 150
		var l parkedConns
		for range guests {
			l.expect(hostOf(connFrom{}.RemoteAddr()))
			l.enter(h2.Socket{Conn: connFrom{}})
		}
		for range looks {
			time.Sleep(maxParkTime / looks)
			if overdue, _ := l.takeDue(0); len(overdue) > guests/10 {
				t.Fatalf("%d at once", len(overdue))
			}
		}
		if len(l.waiting) > 0 {
			t.Errorf("%d are left for gRPC to give up", len(l.waiting))
		}
	})
}

func TestAGuestsGlimpseDoesNotWaitForItsNeighboursToDialAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const guests = 20
		var l parkedConns
		for range guests {
			l.expect(hostOf(connFrom{}.RemoteAddr()))
			l.enter(h2.Socket{Conn: connFrom{}})
		}
		time.Sleep(openingShare * openingLasts)
		for range guests {
			l.takeDue(1)
		}
		if len(l.waiting) > 0 {
			t.Errorf("%d have had no turn", len(l.waiting))
		}
	})
}

// A promptClient would be served in an opening of any length.
func TestAGuestHasTimeToSendItsCallsInAGlimpse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const enoughForGRPC = 2 * time.Millisecond
		s := NewServer(newFakeBackend(), slog.New(slog.DiscardHandler))
		defer s.Close()
		near, far := net.Pipe()
		defer near.Close()
		parkedConn := connFrom{Conn: far}
		s.Adopt(Slow)
		s.expectBack(parkedConn.RemoteAddr(), true)
		s.ServeConn(parkedConn, []byte(http2.ClientPreface), nil)
		time.Sleep(openingShare * openingLasts)
		s.Adopt(Slow)
		_ = near.SetReadDeadline(time.Now().Add(time.Second))
		frames, cameAt := http2.NewFramer(nil, near), map[http2.FrameType]time.Time{}
		for cameAt[http2.FrameGoAway].IsZero() {
			frame, err := frames.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			cameAt[frame.Header().Type] = time.Now()
		}
		if lasted := cameAt[http2.FrameGoAway].Sub(cameAt[http2.FrameSettings]); lasted < enoughForGRPC {
			t.Errorf("it lasted %v", lasted)
		}
	})
}

// putsGoThrough makes more puts than openings alone would serve in its time.
func putsGoThrough(t *testing.T, cli *clientv3.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), maxParkTime)
	defer cancel()
	for n := range 50 {
		if _, err := cli.Put(ctx, "k", fmt.Sprint(n)); err != nil {
			t.Fatalf("put %d: %v", n, err)
		}
	}
}

func TestAGuestThatLosesItsOtherEndpointsIsLetIn(t *testing.T) {
	t.Parallel()
	cli, healthy, _ := sendAwayOne(t, promptClient)
	healthy.server.Close()
	putsGoThrough(t, cli)
}

func TestANewcomerInAnothersPlaceIsLetIn(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.answerAll(t, service.Answer{})
	f.keepAdopting(t, Slow)
	f.server.expectBack(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(f.address)), true)
	putsGoThrough(t, promptClient(t, f))
}

func TestGlimpsesFailNoCallOfABusyClientAndLetItInOnceAtMost(t *testing.T) {
	t.Parallel()
	cli, _, slow := sendAwayOne(t, stockClient)
	bounces := func() int {
		slow.server.callGate.mu.Lock()
		defer slow.server.callGate.mu.Unlock()
		return len(slow.server.callGate.bounced)
	}
	visits, before := 0, bounces()
	for n, began := 0, time.Now(); time.Since(began) < 6*time.Second; n++ {
		if _, err := cli.Put(t.Context(), "busy", fmt.Sprint(n)); err != nil {
			t.Fatal(err)
		}
		if slow.inLobby() == 1 && bounces() > before {
			visits, before = visits+1, bounces()
		}
	}
	if visits > 1 {
		t.Errorf("it was let in, and tried, %d times", visits)
	}
}

// Each server takes the client to be served by the other. An opening that a pause has lengthened then puts off the next.
func TestALeaseOutlastsTheStarvationOfBothItsClientsEndpoints(t *testing.T) {
	t.Parallel()
	const ttl = 5 * time.Second
	servers := []*fixture{start(t), start(t)}
	for _, f := range servers {
		f.refuseBadTokens(t)
	}
	cli := stockClient(t, servers...)
	for _, f := range servers {
		f.server.Adopt(Deflecting)
		for n := range 30 {
			_, _ = cli.Get(t.Context(), fmt.Sprint(n))
			time.Sleep(100 * time.Millisecond)
		}
		f.server.Adopt(Welcoming)
	}
	for _, f := range servers {
		f.server.mu.Lock()
		f.server.openings.nextAt = time.Now().Add(maxParkTime)
		f.server.mu.Unlock()
		f.keepAdopting(t, Starved)
	}
	for began := time.Now(); servers[0].inLobby()+servers[1].inLobby() < 2 && time.Since(began) < ttl; {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), ttl)
	defer cancel()
	knownbug.Expect(t, "B66", "DeadlineExceeded", renewOnce(ctx, pb.NewLeaseClient(cli.ActiveConnection())))
}
