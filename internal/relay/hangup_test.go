package relay

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// B741, for the race detector. A timer ends the link, since waiting for the greeting would order the two.
func TestALinkMayBeDroppedBeforeItsPeerAnswers(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	r := new(Relay)
	r.cfg.Greet = func(_ context.Context, conn net.Conn, _ string) (net.Conn, error) {
		_, err := conn.Read(make([]byte, 1))
		return conn, err
	}
	for wait := 20 * time.Millisecond; wait < time.Minute; wait *= 2 { // until the dial is over in time
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		err = r.converse(ctx, &link{voter: new(voter)}, silent.Addr().String())
		if cancel(); errors.Is(err, net.ErrClosed) {
			return
		}
	}
	t.Errorf("the link ended with %v", err)
}
