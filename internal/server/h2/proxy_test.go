package h2

import (
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestAProxyNeedsNoCreditWhileThereIsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		streams uint32
		window  int
	}{
		"a proxy":        {100, MessageHeadBytes + testLimits.MessageBytes},
		"a gRPC library": {0, requestWindow},
	} {
		f := start(t, testLimits, true)
		socket, err := net.Dial("tcp", f.address)
		must(t, err)
		defer socket.Close()
		must(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		frames, window := http2.NewFramer(socket, socket), 0
		expect := func(when string, sent script, want int) {
			t.Helper()
			_, err := socket.Write(sent.frame(http2.FramePing, 0, 0, make([]byte, 8)))
			must(t, err)
			for answered := false; !answered; {
				frame, err := frames.ReadFrame()
				must(t, err)
				if settings, ok := frame.(*http2.SettingsFrame); ok {
					if size, ok := settings.Value(http2.SettingInitialWindowSize); ok {
						window = int(size)
					}
				}
				_, answered = frame.(*http2.PingFrame)
			}
			if window != want {
				t.Errorf("%s, %s: the window is %d, want %d", name, when, window, want)
			}
		}
		call := func(stream uint32) script {
			return script{}.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, stream, headersFor("/t/Echo"))
		}
		expect("at first", appendSettings([]byte(http2.ClientPreface),
			http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: c.streams}), c.window)
		most := f.limits.Bytes.Capacity() / 4 * 3
		f.limits.Bytes.Force(share.Holder{}, most)
		expect("short of room", call(1), requestWindow)
		f.limits.Bytes.Release(share.Holder{}, most)
		expect("with room again", call(3), c.window)
	}
}
