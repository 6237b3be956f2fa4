package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

func sampleBatch(commands, bodyBytes int) *Batch {
	b := &Batch{Incarnation: 7, Number: 300, CostAllowance: 5, Renewals: []*Renewals{{Leases: []int64{1, 2}}}}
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
	got := AppendEntry(nil, []EncodedBatch{theirs.Encode(), own.Encode(), new(Batch).Encode()}, &Entry{Rules: 3})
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

func TestABatchLosesOnlyWhatIsLeftOut(t *testing.T) {
	b := sampleBatch(200, 10)
	got := b.Encode().Without([]uint32{1, 200})
	b.Commands = b.Commands[1:199]
	if !bytes.Equal(got, b.Encode()) {
		t.Errorf("got %v", got.Decode())
	}
}

func TestADecoderReusesItsCommandsAndKeepsNothingOfThem(t *testing.T) {
	first, second := sampleBatch(200, 100), sampleBatch(150, 0)
	for i, c := range first.Commands {
		c.Credential, c.Born = []byte("root"), uint64(i)
	}
	var d Decoder
	for _, want := range []*Batch{first, second, first} {
		d.Reset()
		if got, err := d.Batch(want.Encode()); err != nil || !proto.Equal(got, want) {
			t.Fatalf("got %v and %v", got, err)
		}
	}
	whole := first.Encode()
	if n := testing.AllocsPerRun(10, func() { d.Reset(); _, _ = d.Batch(whole) }); n > 8 {
		t.Errorf("it allocates %v times", n)
	}
	if _, err := d.Batch(whole[:len(whole)-1]); err == nil {
		t.Error("a batch that is cut short passes")
	}
}

// BenchmarkBatch times what is done to a batch of 64 commands of 1 KB on its way to the log.
func BenchmarkBatch(b *testing.B) {
	batch := sampleBatch(64, 1024)
	encoded := batch.Encode()
	var d Decoder
	for name, do := range map[string]func(){
		"encode": func() { batch.Encode() },
		"decode": func() { encoded.Decode() },
		"reuse":  func() { d.Reset(); _, _ = d.Batch(encoded) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				do()
			}
		})
	}
}
