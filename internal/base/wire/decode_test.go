package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

func sampleBatch(commands, bodyBytes int) *Batch {
	b := &Batch{Boot: 7, Number: 300, CostAllowance: 5, Renewals: []*Renewals{{Leases: []int64{1, 2}}}}
	for i := range uint64(commands) {
		b.Commands = append(b.Commands, &api.Command{Op: api.Op_OP_PUT, Body: make([]byte, bodyBytes), Session: 9, Sequence: i})
	}
	return b
}

func FuzzEntriesDecodeAsTheGeneratedCodeDoes(f *testing.F) {
	for _, e := range []*Entry{
		{Batches: []*Batch{sampleBatch(3, 200), {}, {Commands: []*api.Command{{}}}}, Rules: 3, MaxCost: 8},
		{Tick: &Tick{ElapsedMs: 4}, Rejoins: []uint64{1, 2}},
		{Change: &Change{Batch: sampleBatch(1, 1)}},
	} {
		data, _ := e.MarshalVT()
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(Entry), new(Entry)
		if want.UnmarshalVTUnsafe(data) != nil {
			if got.Decode(data) == nil {
				t.Fatal("it accepted what the generated code refuses")
			}
			return
		}
		if proto.Unmarshal(data, new(Entry)) != nil {
			return // The generated code lets some malformed tags pass, which no encoder writes.
		}
		if err := got.Decode(data); err != nil || !proto.Equal(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
	})
}

func TestForwardedBatchesMakeTheSameEntry(t *testing.T) {
	theirs, own := sampleBatch(3, 200), sampleBatch(2, 1)
	frame, _ := (&Message{Boot: 7, Forward: theirs, Applied: 9, ForwardAsReceived: []byte("not believed")}).MarshalVT()
	m := Received{new(Message)}
	if err := m.UnmarshalVTUnsafe(frame); err != nil || m.Applied != 9 || !proto.Equal(m.Forward, theirs) {
		t.Fatalf("got %v and %v", m, err)
	}
	if m.Forwarded().encoded == nil {
		t.Error("the batch's bytes were not kept")
	}
	got := AppendEntry(nil, []SizedBatch{m.Forwarded(), Sized(own), Sized(new(Batch))}, &Entry{Rules: 3})
	want, _ := (&Entry{Batches: []*Batch{theirs, own, {}}, Rules: 3}).MarshalVT()
	if !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestDecodingAllocatesByTheBatch(t *testing.T) {
	data, _ := (&Entry{Batches: []*Batch{sampleBatch(1000, 10)}}).MarshalVT()
	if n := testing.AllocsPerRun(10, func() { _ = new(Entry).Decode(data) }); n > 2*1000/commandsAtOnce {
		t.Errorf("1,000 commands took %v allocations", n)
	}
}

func BenchmarkDecode(b *testing.B) {
	data, _ := (&Entry{Batches: []*Batch{sampleBatch(32, 1024), sampleBatch(32, 1024)}, Rules: 3}).MarshalVT()
	for name, decode := range map[string]func(*Entry, []byte) error{"generated": (*Entry).UnmarshalVTUnsafe, "batched": (*Entry).Decode} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = decode(new(Entry), data)
			}
		})
	}
}
