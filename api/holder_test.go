package api

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
)

func TestAGrantNamesTheFirstAddressAndIsNeverSpoiled(t *testing.T) {
	worker, relay := &net.TCPAddr{Port: 1}, &net.TCPAddr{Port: 2}
	frame := []byte("\x08\x05 and whatever follows it")
	c := &Command{Op: Op_OP_LEASE_GRANT, Body: frame[:2]}
	c.NameHolder(worker)
	c.NameHolder(relay)
	if got := string(HolderOf(c.Body)); got != ":1" || frame[2] != ' ' {
		t.Errorf("the holder is %q, and the frame %q", got, frame)
	}
	for _, body := range [][]byte{{0x08}, {0x1a, 5}, bytes.Repeat([]byte{0x08, 5}, 32)} {
		c := &Command{Op: Op_OP_LEASE_GRANT, Body: body}
		if c.NameHolder(worker); !bytes.Equal(c.Body, body) {
			t.Errorf("%x became %x", body, c.Body)
		}
	}
}

func TestAClientOnItsRelaysMachineIsKnownByThatMachine(t *testing.T) {
	for _, c := range []struct{ client, relay, want string }{
		{":7", "10.0.0.1:9", "10.0.0.1:7"},
		{"127.0.0.1:7", "10.0.0.1:9", "10.0.0.1:7"},
		{"[::1]:7", "10.0.0.1:9", "10.0.0.1:7"},
		{":7", "127.0.0.1:9", "127.0.0.1:7"},
		{"127.0.0.2:7", "127.0.0.1:9", "127.0.0.2:7"},
		{"10.0.0.2:7", "10.0.0.1:9", "10.0.0.2:7"},
		{"worker:7", "10.0.0.1:9", "worker:7"},
		{"scheduler", "10.0.0.1:9", "scheduler"},
	} {
		grant := Command{Op: Op_OP_LEASE_GRANT, Body: append([]byte{1 << 3, 10}, holderFieldOf(c.client)...)}
		grant.NameHolder(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.relay)))
		if want := append([]byte{1 << 3, 10}, holderFieldOf(c.want)...); !bytes.Equal(grant.Body, want) {
			t.Errorf("%s behind %s: got %q, want the holder %s", c.client, c.relay, grant.Body, c.want)
		}
	}
}
