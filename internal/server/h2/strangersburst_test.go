package h2

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestABurstThatFindsTheStrangersShareFullKeepsItsConnection(t *testing.T) {
	limits, strangers := testLimits, share.Holder{Tenant: share.Unauthenticated}
	limits.Identify = func(context.Context) share.Holder { return strangers }
	limits.Bytes = share.NewLimit(16 << 20)
	var taken int64
	for limits.Bytes.Take(strangers, 1<<10) {
		taken += 1 << 10
	}
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		defer limits.Bytes.Release(strangers, taken)
		burst := opening()
		for i := range uint32(100) {
			burst = burst.openAs("x", 2*i+1, "/t/None").send(2*i+1, requestWindow, requestWindow)
		}
		next[*http2.PingFrame](t, f.pipe(burst.ping("are you?")))
	})
}

func TestLittleIsReadFromStrangersWhoMustWait(t *testing.T) {
	const limit, connections = 1 << 20, 100
	limits := testLimits
	limits.Unauthenticated = new(share.Allowance)
	limits.Unauthenticated.Spend(time.Now(), 1<<30)
	limits.Identify = func(context.Context) share.Holder { return share.Holder{Tenant: share.Unauthenticated} }
	waiting := make(chan struct{}, connections)
	limits.Recognize = func(ctx context.Context) share.Holder {
		waiting <- struct{}{}
		return limits.Identify(ctx)
	}
	f := start(t, limits, true)
	s := opening().openAs("x", 1, "/t/Hold")
	for len(s) < 64<<10 {
		s = s.frame(http2.FramePing, http2.FlagPingAck, 0, make([]byte, 8))
	}
	for range connections {
		f.play(t, s)
		<-waiting
	}
	held := 0
	for _, c := range f.list(false) {
		held += cap(c.partial)
	}
	if f.Conns() != connections || held > limit {
		t.Errorf("%d connections wait with %d bytes", f.Conns(), held)
	}
}

func TestAStrangersLargeRequestsAreRefusedAtOnceOrMayBeSentWhole(t *testing.T) {
	const calls, requestBytes = 100, 200 << 10
	for _, expired := range []bool{false, true} {
		limits := testLimits
		limits.MessageBytes, limits.Streams, limits.Bytes = requestBytes, calls, share.NewLimit(1<<20)
		limits.Identify = func(context.Context) share.Holder { return share.Holder{Tenant: share.Unauthenticated} }
		bubbled(t, limits, func(t *testing.T, f *fixture) {
			f.methods["/t/Put"] = Method{Expired: func(context.Context) bool { return expired }}
			burst, head := opening(), binary.BigEndian.AppendUint32([]byte{0}, requestBytes)
			for i := range uint32(calls) {
				burst = burst.openAs("x", 2*i+1, "/t/Put").frame(http2.FrameData, 0, 2*i+1, head)
			}
			for i := uint32(0); i < calls && !expired; i++ {
				for range requestBytes / maxFrameBytes {
					burst = burst.frame(http2.FrameData, 0, 2*i+1, make([]byte, maxFrameBytes))
				}
			}
			c, asked := f.pipe(burst.ping("are you?")), 0
			for answered := false; !answered; {
				frame, err := c.ReadFrame()
				must(t, err)
				if credit, ok := frame.(*http2.WindowUpdateFrame); ok && credit.StreamID != 0 {
					asked++
				}
				_, answered = frame.(*http2.PingFrame)
			}
			if expired && asked > strangersFreeCallBytes/callBytes {
				t.Errorf("%d requests with an expired token were asked for", asked)
			}
		})
	}
}

func TestAnExpiredCallThatFindsNoRoomIsToldOfItsToken(t *testing.T) {
	limits, strangers := testLimits, share.Holder{Tenant: share.Unauthenticated}
	limits.Identify = func(context.Context) share.Holder { return strangers }
	limits.Calls = share.NewLimit(1 << 20)
	limits.Calls.Force(strangers, 1<<20)
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		defer limits.Calls.Release(strangers, 1<<20)
		f.methods["/t/Put"] = Method{Expired: func(context.Context) bool { return true }}
		c := f.pipe(opening().openAs("x", 1, "/t/Put").openAs("x", 3, "/t/Put").openAs("x", 5, "/t/Put"))
		if ended := next[*http2.HeadersFrame](t, c); !bytes.Contains(ended.HeaderBlockFragment(), []byte("invalid auth token")) {
			t.Errorf("got %q", ended.HeaderBlockFragment())
		}
	})
}
