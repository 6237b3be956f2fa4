package api

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"
)

func TestFramesSurviveAnySplitting(t *testing.T) {
	sizes := []int{0, 1, readBufferBytes - 19, readBufferBytes - 18, firstChunkBytes, 1 << 20, 3}
	var stream []byte
	for i, size := range sizes {
		body := bytes.Repeat([]byte{byte(i)}, size)
		head, tail := AppendFrameAround(stream, Kind_KIND_ANSWER, &Answer{Id: uint64(i + 1), Index: 7}, body[:size/3], body[size/3:])
		stream = slices.Concat(head, body, tail)
	}
	for _, split := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		frames := NewFrameReader(split(bytes.NewReader(stream)), MaxClientFrameBytes)
		answers := make([]Answer, len(sizes))
		for i := range answers {
			kind, message, err := frames.Next()
			if err != nil || kind != Kind_KIND_ANSWER || answers[i].UnmarshalVTUnsafe(frames.Keep(message)) != nil {
				t.Fatalf("frame %d: %v, %v", i, kind, err)
			}
		}
		for i, size := range sizes {
			if answers[i].Id != uint64(i+1) || !bytes.Equal(answers[i].Body, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Errorf("frame %d was not kept intact", i)
			}
		}
		if _, _, err := frames.Next(); err != io.EOF {
			t.Errorf("at the end: %v", err)
		}
	}
}

func TestBadLengths(t *testing.T) {
	for stream, want := range map[string]error{
		"\x00\x00":                 io.ErrUnexpectedEOF,
		"\x00\x00\x00\x02\x01":     io.ErrUnexpectedEOF,
		"\x7f\xff\xff\xff\x01junk": io.ErrUnexpectedEOF,
		"\xff\xff\xff\xff\x01":     ErrFrameTooLarge,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := NewFrameReader(bytes.NewReader([]byte(stream)), MaxServerFrameBytes).Next()
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, want) || allocated > 1<<20 {
			t.Errorf("%q: %v after allocating %d bytes, want %v", stream, err, allocated, want)
		}
	}
}

// FuzzFrames checks that no input panics a decoder, and that what decodes survives a round trip.
func FuzzFrames(f *testing.F) {
	f.Add(AppendFrame(nil, Kind_KIND_REQUEST, &Request{Id: 1, Command: &Command{Op: Op_OP_PUT, Body: []byte("x"), Session: 2}}))
	f.Add(AppendFrame(nil, Kind_KIND_ANSWER, &Answer{Id: 1, Failure: &Failure{Code: 3, Message: "no"}}))
	f.Add(AppendFrame(nil, Kind_KIND_NOTICE, &Notice{Slow: []uint64{1}, Members: []*Member{{Id: 1, ClientUrls: []string{"a"}}}}))
	f.Add(AppendFrame(nil, Kind_KIND_WATCH_CONTROL, &WatchControl{Stream: 1, Open: true}))
	type decodable interface {
		Message
		proto.Message
		UnmarshalVTUnsafe([]byte) error
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		for frames := NewFrameReader(bytes.NewReader(stream), MaxClientFrameBytes); ; {
			kind, message, err := frames.Next()
			if err != nil {
				return
			}
			for _, m := range []decodable{&Request{}, &Answer{}, &Notice{}, &Status{}, &WatchControl{}, &WatchData{}, &Failure{}} {
				if m.UnmarshalVTUnsafe(message) != nil {
					continue
				}
				again := m.ProtoReflect().New().Interface().(decodable)
				frame := AppendFrame(nil, kind, m)
				_, encoded, _, _ := CutFrame(frame)
				if err := again.UnmarshalVTUnsafe(encoded); err != nil || !bytes.Equal(AppendFrame(nil, kind, again), frame) {
					t.Errorf("%T did not survive a round trip: %v", m, err)
				}
			}
		}
	})
}

func TestAKeptMessageOutlivesTheSpareThatItWasReadInto(t *testing.T) {
	sizes := []int{2 * readBufferBytes, 5 * readBufferBytes, 3 * readBufferBytes, 1}
	var stream []byte
	for i, size := range sizes {
		stream = AppendFrame(stream, Kind_KIND_ANSWER, &Answer{Body: bytes.Repeat([]byte{byte(i)}, size)})
	}
	frames := NewFrameReader(iotest.HalfReader(bytes.NewReader(stream)), MaxServerFrameBytes)
	spare := make([]byte, 0, 4*readBufferBytes)
	answers := make([]Answer, len(sizes))
	for i := range answers {
		_, message, err := frames.NextInto(spare)
		if err != nil || answers[i].UnmarshalVTUnsafe(frames.Keep(message)) != nil {
			t.Fatalf("frame %d: %v", i, err)
		}
	}
	for i, size := range sizes {
		if !bytes.Equal(answers[i].Body, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Errorf("frame %d was not kept intact", i)
		}
	}
}
