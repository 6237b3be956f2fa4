package h2

import (
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestAGlimpseLeavesItsClientTheWholeWindow(t *testing.T) {
	bubbled(t, testLimits, func(t *testing.T, f *fixture) {
		const window = 2 * time.Millisecond
		near, far := net.Pipe()
		defer near.Close()
		go f.OpenBriefly([]Socket{{Conn: far}}, window)
		frames, cameAt := http2.NewFramer(nil, near), map[http2.FrameType]time.Time{}
		for cameAt[http2.FrameGoAway].IsZero() {
			frame, err := frames.ReadFrame()
			must(t, err)
			cameAt[frame.Header().Type] = time.Now()
		}
		if lasted := cameAt[http2.FrameGoAway].Sub(cameAt[http2.FrameSettings]); lasted != window {
			t.Errorf("it lasted %v", lasted)
		}
	})
}
