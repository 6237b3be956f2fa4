package api

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/damage"
)

func putOf(bodyBytes int) *Request {
	body := bytes.Repeat([]byte("0123456789"), bodyBytes/10)
	return &Request{Id: 300, Command: &Command{Op: Op_OP_PUT, Body: body, Session: 0x1122334455667788, Sequence: 9}, TimeoutMs: 5000}
}

// B1502. The connection's first frame is the weakest, since the reader cannot yet insist on checks.
func TestNoDamagedFrameIsUsed(t *testing.T) {
	frame := AppendFrame(nil, Kind_KIND_REQUEST, putOf(100))
	for how, spoilt := range damage.All(frame) {
		spoilt = append(spoilt, frame...)
		if _, message, err := NewFrameReader(bytes.NewReader(spoilt), MaxClientFrameBytes).Next(); err == nil && new(Request).UnmarshalVTUnsafe(message) == nil {
			t.Errorf("a first frame was read after damage to %s", how)
		}
		if _, message, _, ok := CutFrame(spoilt); ok && new(Request).UnmarshalVTUnsafe(message) == nil {
			t.Errorf("a first frame was cut after damage to %s", how)
		}

		// Nothing follows this one, so a reader that waited for the bytes of a false length would get another error.
		spoilt = spoilt[:len(frame)]
		checker := new(FrameChecker)
		checker.CutFrame(frame)
		if _, _, _, ok := checker.CutFrame(spoilt); ok {
			t.Errorf("a later frame was cut after damage to %s", how)
		}
		frames, before := checker.NewReader(bytes.NewReader(spoilt), MaxClientFrameBytes), checksum.DamagedFrames()
		_, _ = frames.NextSize()
		if _, _, err := frames.Next(); !errors.Is(err, checksum.ErrDamaged) || checksum.DamagedFrames() != before+1 {
			t.Errorf("damage to %s of a later frame gave %v, and counted %d times", how, err, checksum.DamagedFrames()-before)
		}
	}
}

func TestALargeFrameIsCheckedBeforeItsIDIsUsed(t *testing.T) {
	frame := AppendFrame(nil, Kind_KIND_REQUEST, putOf(1<<20))
	read := func(stream ...[]byte) *FrameReader {
		checker := &FrameChecker{required: true}
		return checker.NewReader(bytes.NewReader(slices.Concat(stream...)), MaxClientFrameBytes)
	}
	if id, err := read(frame).SkipRequest(); id != 300 || err != nil {
		t.Errorf("a sound frame has ID %d, and %v", id, err)
	}
	const start = headerBytes + 3 + checkBytes
	for how, spoilt := range damage.All(frame[:start]) {
		if _, err := read(spoilt, frame[start:]).SkipRequest(); !errors.Is(err, checksum.ErrDamaged) {
			t.Errorf("damage to %s gave %v", how, err)
		}
	}
	for at := start; at < len(frame); at += len(frame) / 10 {
		if _, _, err := read(frame[:at], []byte{^frame[at]}, frame[at+1:]).Next(); !errors.Is(err, checksum.ErrDamaged) {
			t.Errorf("damage to byte %d gave %v", at, err)
		}
	}
}

func TestFramesPassBetweenProgramsWithAndWithoutChecks(t *testing.T) {
	likeACheck := &Request{Id: 1, Command: &Command{Body: []byte(messageCheckTag + "1234")}}
	for _, sent := range []*Request{{}, putOf(100), putOf(100_000), likeACheck} {
		frame, got := AppendFrame(nil, Kind_KIND_REQUEST, sent), new(Request)
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(frame[headerBytes:], got)
		if err != nil || !proto.Equal(got, sent) || int(binary.BigEndian.Uint32(frame)) != len(frame)-headerBytes {
			t.Errorf("a reader without checks misreads a request of %d bytes: %v", sent.SizeVT(), err)
		}

		encoded, _ := sent.MarshalVT()
		plain := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), []byte{byte(Kind_KIND_REQUEST)}, encoded)
		frames := NewFrameReader(bytes.NewReader(slices.Concat(plain, plain, frame, plain)), MaxClientFrameBytes)
		for i, want := range []error{nil, nil, nil, checksum.ErrDamaged} {
			if _, message, err := frames.Next(); !errors.Is(err, want) || err == nil && !bytes.Equal(message, encoded) {
				t.Errorf("frame %d, of %d bytes, was misread: %v", i, len(encoded), err)
			}
		}
	}
}

// BenchmarkFrame encodes a request and reads its frame back.
func BenchmarkFrame(b *testing.B) {
	for _, size := range []int{100, 1000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			request, stream := putOf(size), bytes.NewReader(nil)
			frames, spare := NewFrameReader(stream, MaxClientFrameBytes), make([]byte, 0, 2*size)
			var frame []byte
			for b.Loop() {
				frame = AppendFrame(frame[:0], Kind_KIND_REQUEST, request)
				stream.Reset(frame)
				if _, _, err := frames.NextInto(spare); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
