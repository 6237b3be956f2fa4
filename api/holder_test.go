package api

import (
	"bytes"
	"net"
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
