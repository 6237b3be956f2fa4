package peer

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
)

// B2542. If the acknowledgement waited for a sync.Mutex, synctest.Wait would never return.
func TestVirtualTimeGoesOnWhileAnAcknowledgementWaitsBehindAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		l := newLink(near)
		go func() { _ = l.writeFrames([]byte("first")) }()
		synctest.Wait()
		l.acknowledge()
		synctest.Wait()
		want := string(l.appendHeader([]byte("first"), ackFrame, 1))
		got := make([]byte, len(want))
		if _, err := io.ReadFull(far, got); err != nil || string(got) != want {
			t.Errorf("read %q (%v), want %q", got, err, want)
		}
	})
}
