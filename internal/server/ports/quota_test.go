package ports

import (
	"net"
	"testing"
	"time"
)

// A disguisedConn is a real socket that seems to come from another address.
type disguisedConn struct {
	*net.UDPConn
	remote net.Addr
}

func (c disguisedConn) RemoteAddr() net.Addr { return c.remote }

func TestOneAddressCannotTakeEveryConnection(t *testing.T) {
	const limit = 64
	q := newQuota(limit)
	var admitted []net.Conn
	connect := func(host byte, times int) (n int) {
		var refused []net.Conn
		for range times {
			socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { socket.Close() })
			if q.admit(disguisedConn{socket, &net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}}) {
				admitted = append(admitted, socket)
				n++
			} else {
				refused = append(refused, socket)
			}
		}
		for _, socket := range refused {
			socket.Close()
		}
		return n
	}
	if n := connect(1, limit); n < limit*3/4 || n == limit {
		t.Errorf("an address that is alone has %d of %d connections", n, limit)
	}
	if n := connect(2, 4); n != 4 {
		t.Errorf("another address has %d of its 4", n)
	}

	for _, socket := range admitted {
		socket.Close()
	}
	q.nextSweep = time.Time{}
	if n := connect(1, limit*3/4); n != limit*3/4 {
		t.Errorf("after they have all closed, there is room for %d", n)
	}
}
