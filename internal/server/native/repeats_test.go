package native

import (
	"bytes"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestSharedEventsAreWrittenOnceForStreamsThatAllowIt(t *testing.T) {
	relay, plain := &stream{takesRepeats: true}, new(stream)
	shared, equal, huge := []byte("events"), []byte("events"), make([]byte, api.WatchWindowBytes)
	frames := []struct {
		from     *stream
		events   []byte
		repeated bool
	}{
		{relay, shared, false}, {relay, shared, true}, {relay, shared, true},
		{plain, shared, false}, {relay, shared, true},
		{relay, shared[:3], false}, {relay, equal[:3], false},
		{relay, shared, false}, {nil, nil, false}, {relay, shared, false}, // The relay keeps only the latest response,
		{relay, huge, false}, {relay, huge, false}, // and none that is so large.
	}
	var b batch
	for _, f := range frames {
		b.frames = append(b.frames, outgoing{kind: api.Kind_KIND_WATCH_DATA, id: 1, body: []byte("head"), tail: f.events, from: f.from})
	}
	var written bytes.Buffer
	if err := b.writeTo(&written); err != nil {
		t.Fatal(err)
	}
	in := api.NewFrameReader(&written, api.MaxServerFrameBytes)
	for i, f := range frames {
		var got api.WatchData
		if _, message, err := in.Next(); err != nil || got.UnmarshalVTUnsafe(message) != nil {
			t.Fatalf("frame %d cannot be read: %v", i, err)
		}
		want, left := "head"+string(f.events), 0
		if f.repeated {
			want, left = "head", len(f.events)
		}
		if string(got.Response) != want || int(got.RepeatedBytes) != left {
			t.Errorf("frame %d has %d bytes and repeats %d, want %d and %d", i, len(got.Response), got.RepeatedBytes, len(want), left)
		}
	}
}
