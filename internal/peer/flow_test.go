package peer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A narrowConn reads about a megabyte a second. Like a proxy, it takes all that it is sent at once.
type narrowConn struct {
	net.Conn
	queue chan []byte
}

func narrow(conn net.Conn) narrowConn {
	c := narrowConn{conn, make(chan []byte, 1<<16)}
	go func() {
		defer close(c.queue)
		for {
			packet := make([]byte, 1000)
			n, err := conn.Read(packet)
			if err != nil {
				return
			}
			c.queue <- packet[:n]
		}
	}()
	return c
}

func (c narrowConn) Read(p []byte) (int, error) {
	packet, open := <-c.queue
	if !open {
		return 0, io.EOF
	}
	time.Sleep(time.Duration(len(packet)) * time.Microsecond)
	return copy(p, packet), nil
}

func narrowPath(t *testing.T) (*Transport, *receiver) {
	r := newReceiver(t)
	proxy := listen(t, func(conn net.Conn) { r.ServeConn(t.Context(), narrow(conn)) })
	sender := runSender(t, map[uint64]string{2: proxy})
	r.repeatUntilDelivered(t, sender, wire.Log, &wire.Message{Boot: 1})
	return sender, r
}

func longMessage(boot uint64, bytes int) *wire.Message {
	data := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(boot)}).Read(data)
	return &wire.Message{Boot: boot, Copy: &wire.Copy{Data: data}}
}

// next returns the next message that is, or is not, a notice. It passes over those that made the connection.
func (r *receiver) next(notice bool) *wire.Message {
	for {
		if m := <-r.delivered; m.Arriving == notice && (notice || m.Boot > 1) {
			return m
		}
	}
}

func TestAProbePassesALongMessageButNoBacklog(t *testing.T) {
	t.Parallel()
	sender, r := narrowPath(t)
	sent := []*wire.Message{
		longMessage(3, 500<<10),
		{Boot: 4, Forward: (&wire.Batch{Number: 1}).Encode()},
		{Boot: 2, Report: &wire.Report{Probe: true}},
		longMessage(5, backlogBytes),
		longMessage(6, backlogBytes),
		{Boot: 7, Report: &wire.Report{Probe: true}},
	}
	for _, m := range sent {
		sender.Send(2, wire.Log, m)
	}
	for _, want := range []int{2, 0, 1, 3, 5, 4} {
		if got := r.next(false); got.Boot != sent[want].Boot || !bytes.Equal(got.Copy.GetData(), sent[want].Copy.GetData()) {
			t.Fatalf("message %d came, or was altered, where %d was due", got.Boot, sent[want].Boot)
		}
	}
}

func TestAFullLinkIsSeenThroughAProxy(t *testing.T) {
	t.Parallel()
	sender, r := narrowPath(t)
	const size = 1 << 20
	sender.Send(2, wire.Log, longMessage(2, size))
	for m := r.next(true); m.Copy == nil; m = <-r.delivered {
		if s := sender.Uplink(); s.Waiting == 1 && s.Delivered < size/2 && s.Delivered > longBytes {
			return
		}
	}
	t.Errorf("the message has crossed, and the sample is %+v", sender.Uplink())
}

func TestOnlyAPathThatProvesWideIsNoLongerPaced(t *testing.T) {
	for rate, want := range map[float64]bool{wideBytesASecond / 2: false, 100 * wideBytesASecond: true} {
		f := newFlow()
		for range 2000 {
			f.epoch = f.epoch.Add(-time.Second) // idle
			f.begin()
			bytes := f.take(longBytes)
			f.epoch = f.epoch.Add(-time.Duration(float64(bytes) / rate * float64(time.Second)))
			f.acknowledged(1)
		}
		if f.isWide() != want {
			t.Errorf("at %g bytes a second, wide is %v", rate, !want)
		}
	}
}

func TestBadParts(t *testing.T) {
	begin := checked.appendHeader(nil, beginFrame, 3)
	for name, frames := range map[string][]byte{
		"a part of nothing":       checked.appendPart(nil, []byte{0}),
		"a part beyond the end":   checked.appendPart(slices.Clip(begin), make([]byte, 4)),
		"an empty part":           checked.appendHeader(slices.Clip(begin), partFrame, 0),
		"too long a message":      checked.appendHeader(nil, beginFrame, maxFrameBytes+1),
		"a stray acknowledgement": checked.appendHeader(nil, ackFrame, 1),
	} {
		l := newLink(nil)
		l.framing = checked
		l.reader.Reset(bytes.NewReader(frames))
		if err := New(Config{}).receive(l, new(route), wire.Control); !errors.Is(err, errMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABusyReceiverDoesNotPassForANarrowLink(t *testing.T) {
	f := newFlow()
	f.timed(100 * time.Microsecond)
	f.begin()
	for range 20 {
		parts := 0
		for f.take(maxFrameBytes) > 0 {
			parts++
		}
		f.epoch = f.epoch.Add(-40 * time.Millisecond)
		if f.acknowledged(parts) && f.isWide() {
			return
		}
	}
	t.Errorf("20 turns of the receiver took in %d bytes", f.delivered)
}

func TestABusyConnectionIsNeverPaced(t *testing.T) {
	for every, want := range map[time.Duration]bool{100 * time.Millisecond: false, time.Millisecond: true} {
		f := newFlow()
		for range 1000 {
			f.epoch = f.epoch.Add(-every)
			f.sentWhole(10 << 10)
		}
		if f.isWide() != want {
			t.Errorf("with 10 KiB in every %v, wide is %v", every, !want)
		}
	}
}
