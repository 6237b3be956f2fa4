package peer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/damage"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// B1502.
func TestNoDamagedFrameIsDelivered(t *testing.T) {
	m := &wire.Message{Boot: 1, Detour: &wire.Detour{Message: samples[1]}}
	encoded, _ := m.MarshalVT()
	inParts := checked.appendPart(checked.appendPart(checked.appendHeader(nil, beginFrame, len(encoded)), encoded[:9]), encoded[9:])
	receive := func(frames []byte) (delivered int, err error) {
		near, far := net.Pipe()
		_ = far.Close() // Parts are acknowledged in vain.
		l := newLink(near)
		l.framing = checked
		l.reader.Reset(bytes.NewReader(frames))
		err = New(Config{Deliver: func(_ uint64, _ *wire.Message, bytes int) { delivered += bytes }}).receive(l, new(route), wire.Log)
		return delivered, err
	}
	for _, frames := range [][]byte{checked.appendFrame(nil, m), inParts} {
		if delivered, err := receive(frames); delivered != len(encoded) {
			t.Fatalf("sound frames brought %d bytes, and %v", delivered, err)
		}
	}
	for _, frames := range [][]byte{checked.appendFrame(nil, m), inParts, checked.appendHeader(nil, ackFrame, 1)} {
		for how, spoilt := range damage.All(frames) {
			if delivered, err := receive(spoilt); delivered != 0 || !errors.Is(err, checksum.ErrDamaged) {
				t.Errorf("damage to %s brought %d bytes, and %v", how, delivered, err)
			}
		}
	}
}

func TestNoDamagedGreetingIsAccepted(t *testing.T) {
	var greeting bytes.Buffer
	_ = writeHello(&greeting, &wire.Hello{ClusterId: 0x1122334455667788, From: 2, To: 3, Lane: 1, ClientUrls: []string{"http://a:1"}})
	for how, spoilt := range damage.All(greeting.Bytes()) {
		if got, err := readHello(bufio.NewReader(bytes.NewReader(spoilt))); err == nil {
			t.Errorf("damage to %s gave %v", how, got)
		}
	}
}

func TestAConnectionIsCheckedIfBothGreetingsAre(t *testing.T) {
	hello := &wire.Hello{ClusterId: 7, From: 1, To: 2, OldestVersion: version.Oldest, NewestVersion: version.Newest}
	r := newReceiver(t)
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = conn.Write(framing{}.appendFrame(framing{}.appendFrame([]byte(preface), hello), &wire.Message{Boot: 5}))
	if m := <-r.delivered; m.Boot != 5 {
		t.Errorf("a caller without checks brought %v", m)
	}

	sender := runSender(t, map[uint64]string{2: r.address})
	r.repeatUntilDelivered(t, sender, wire.Log, &wire.Message{Boot: 6})
	if !sender.route(2).dialled[wire.Log].Load().checked || !r.route(1).accepted[wire.Log].Load().checked {
		t.Error("two transports do not check their frames")
	}
}

// BenchmarkFrame encodes a message and reads its frame back.
func BenchmarkFrame(b *testing.B) {
	for _, size := range []int{100, 64_000} {
		for _, f := range []framing{{}, checked} {
			b.Run(fmt.Sprintf("%d/checked=%v", size, f.checked), func(b *testing.B) {
				m, stream := &wire.Message{Boot: 1, Forward: make([]byte, size)}, bytes.NewReader(nil)
				reader := bufio.NewReaderSize(stream, readBufferBytes)
				var frame []byte
				for b.Loop() {
					frame = f.appendFrame(frame[:0], m)
					stream.Reset(frame)
					if _, err := f.readWhole(reader, maxFrameBytes); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
