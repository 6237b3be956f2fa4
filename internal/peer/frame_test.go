package peer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

var samples = []*wire.Message{
	{},
	{Boot: 1, Raft: &wire.Raft{Type: 3, Term: 2, Entries: []*wire.LogEntry{{Term: 2, Data: []byte("entry")}}}},
	{Forward: (&wire.Batch{Number: 4, Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: []byte("body")}}}).Encode()},
	{Report: &wire.Report{Term: 2, Electors: []uint64{5, 6}, Accusations: []*wire.Accusation{{Member: 7, Delay: 8}}}},
	{Piece: &wire.Piece{Chunk: bytes.Repeat([]byte("chunk"), 20)}},
}

var checked = framing{checked: true}

func readFrame(f framing, r *bufio.Reader, m message, limit int) error {
	encoded, err := f.readWhole(r, limit)
	if err != nil {
		return err
	}
	return decode(encoded, m)
}

func TestFramesSurviveAnySplittingAndKeepTheirMemory(t *testing.T) {
	var stream []byte
	for _, m := range samples {
		stream = checked.appendFrame(stream, m)
	}
	reader := bufio.NewReaderSize(iotest.OneByteReader(bytes.NewReader(stream)), 16)
	got := make([]wire.Message, len(samples))
	for i := range got {
		if err := readFrame(checked, reader, &got[i], samples[i].SizeVT()); err != nil {
			t.Fatal(err)
		}
	}
	for i := range got {
		if !proto.Equal(&got[i], samples[i]) {
			t.Errorf("got %v, want %v", &got[i], samples[i])
		}
	}
}

func TestBadFrames(t *testing.T) {
	for data, want := range map[string]error{
		"\x00\x00\x00\x09":         errMalformed, // over the limit, whether or not the rest comes
		"\xff\xff\xff\xff":         errMalformed,
		"\x00\x00\x00\x02\xff\xff": errMalformed,
		"\x00\x00\x00\x02\x1a":     io.ErrUnexpectedEOF,
		"":                         io.EOF,
	} {
		if err := readFrame(framing{}, bufio.NewReader(bytes.NewBufferString(data)), new(wire.Message), 8); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", data, err, want)
		}
	}
	if _, err := readHello(bufio.NewReader(bytes.NewBufferString("steadyp\x01\x00\x00\x00\x00"))); !errors.Is(err, errOtherVersion) {
		t.Errorf("another version's preface: %v", err)
	}
}

// FuzzConnection decodes a connection's bytes. What is accepted must survive being passed on.
func FuzzConnection(f *testing.F) {
	for _, m := range samples {
		var hello bytes.Buffer
		_ = writeHello(&hello, &wire.Hello{ClusterId: 1, From: 2, To: 3, ClientUrls: []string{"http://a:1"}})
		f.Add(checked.appendFrame(hello.Bytes(), m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReader(bytes.NewReader(data))
		hello, err := readHello(reader)
		if err != nil {
			return
		}
		for {
			var first, second wire.Message
			if err := readFrame(framing{hello.Checked}, reader, &first, len(data)); err != nil {
				return
			}
			frame := checked.appendFrame(nil, &first)
			if err := readFrame(checked, bufio.NewReader(bytes.NewReader(frame)), &second, len(frame)); err != nil {
				t.Fatalf("an accepted message cannot be passed on: %v", err)
			}
			if again := checked.appendFrame(nil, &second); !bytes.Equal(frame, again) {
				t.Fatalf("passing it on changed %x to %x", frame, again)
			}
		}
	})
}

func TestAGreetingNeedsARangeThatOverlaps(t *testing.T) {
	for offered, accepted := range map[version.Range]bool{
		{}: false,
		{Oldest: version.First, Newest: version.LeaseHolders}:    false,
		{Oldest: version.First, Newest: version.Third}:           false,
		{Oldest: version.Third, Newest: version.Fourth}:          true,
		{Oldest: version.Oldest, Newest: version.Oldest}:         true,
		{Oldest: version.Newest, Newest: version.Newest + 1}:     true,
		{Oldest: version.Newest + 1, Newest: version.Newest + 2}: false,
	} {
		greeting := framing{}.appendFrame([]byte(preface), &wire.Hello{OldestVersion: offered.Oldest, NewestVersion: offered.Newest})
		if _, err := readHello(bufio.NewReader(bytes.NewReader(greeting))); (err == nil) != accepted || IsOtherVersion(err) == accepted {
			t.Errorf("%v: %v", offered, err)
		}
	}
}
