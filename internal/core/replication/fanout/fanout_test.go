package fanout

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const follower = 2

func batchOf(number uint64, commands int) *wire.Batch {
	b := &wire.Batch{Incarnation: 7, Number: number}
	for range commands {
		b.Commands = append(b.Commands, &api.Command{Op: api.Op_OP_PUT, Body: make([]byte, 1000)})
	}
	return b
}

func copyOf(b *wire.Batch) *wire.Copy {
	data, _ := b.MarshalVT()
	return &wire.Copy{Incarnation: b.Incarnation, Number: b.Number, Data: data}
}

func entryOf(batches ...*wire.Batch) []byte {
	data, _ := (&wire.Entry{Batches: batches, Rules: 3}).MarshalVT()
	return data
}

func note(l *BatchStripper, b *wire.Batch) {
	l.Note(wire.BatchID{Incarnation: b.Incarnation, Number: b.Number}, b.SizeVT(), nil, []uint64{follower})
}

func appendOf(l *BatchStripper, entry []byte, now time.Duration) (Append, *wire.LogEntry) {
	e := &wire.LogEntry{Term: 1, Data: entry}
	l.Strip(e, follower, now)
	return Append{From: 1, Message: &wire.Message{Raft: &wire.Raft{Term: 1, Entries: []*wire.LogEntry{e}}}}, e
}

func TestABatchThatIsLoggedWholeAndCutIsSentOnlyWhole(t *testing.T) {
	whole, cut := batchOf(1, 2), batchOf(1, 1)
	for _, entry := range [][]byte{entryOf(whole, cut), entryOf(cut, whole)} {
		sent := NewBatchStripper(crc32.ChecksumIEEE).Supply(entry, []*wire.Gap{{Incarnation: 7, Number: 1, Size: uint32(whole.SizeVT())}}, follower, 0)
		if len(sent) != 1 || !bytes.Equal(sent[0].Data, copyOf(whole).Data) {
			t.Errorf("the leader sent %v", sent)
		}
	}
}

func TestABatchThatIsLoggedTwiceNeedsOneCopy(t *testing.T) {
	l, f, b := NewBatchStripper(crc32.ChecksumIEEE), NewBatchRestorer(1<<20, crc32.ChecksumIEEE), batchOf(1, 2)
	f.Keep(copyOf(b))
	for range 2 {
		note(l, b)
		a, e := appendOf(l, entryOf(b, b), 0)
		f.Hold(a, 0)
		if !f.Ready() {
			t.Fatal("the append waits")
		}
		if _, err := f.Pop(); err != nil || !bytes.Equal(e.Data, entryOf(b, b)) {
			t.Fatalf("the entry is not the leader's: %v", err)
		}
	}
	if tally := f.TakeTally(); tally.Filled != 1 || f.Bytes() != 0 {
		t.Errorf("%+v, and %d bytes of copies are left", tally, f.Bytes())
	}
}

func TestCopiesThatAreNeverLoggedAreBounded(t *testing.T) {
	f := NewBatchRestorer(200_000, crc32.ChecksumIEEE)
	for number := range uint64(1000) {
		f.Keep(copyOf(batchOf(number+1, 1)))
		if kept := len(f.copies.young) + len(f.copies.old); kept > 100 || kept < min(int(number), 40) {
			t.Fatalf("%d of %d are kept", kept, number+1)
		}
	}
}

func TestALeaderSendsWholeWhatKeepsGoingMissing(t *testing.T) {
	l := NewBatchStripper(crc32.ChecksumIEEE)
	number := uint64(0)
	missed := func(now time.Duration) bool {
		number++
		b := batchOf(number, 1)
		note(l, b)
		_, e := appendOf(l, entryOf(b), now)
		return len(l.Supply(entryOf(b), e.Gaps, follower, now)) > 0
	}
	for missed(0) {
		if number > missesTolerated {
			t.Fatal("it goes on leaving gaps")
		}
	}
	if missed(missBackoff-1) || !missed(missBackoff) {
		t.Error("it does not try again when its backoff ends")
	}
}

func TestABatchThatLosesACommandIsStillLeftOut(t *testing.T) {
	whole, cut := batchOf(1, 3), batchOf(1, 2)
	whole.Commands[1].Session = 9
	for source, kept := range map[string]*wire.Batch{"frontend": whole, "leader": cut} {
		l, f := NewBatchStripper(crc32.ChecksumIEEE), NewBatchRestorer(1<<20, crc32.ChecksumIEEE)
		l.Note(wire.BatchID{Incarnation: 7, Number: 1}, cut.SizeVT(), []uint32{2}, []uint64{follower})
		a, e := appendOf(l, entryOf(cut), 0)
		f.Keep(copyOf(kept))
		f.Hold(a, 0)
		if !HasGaps(e) || !f.Ready() {
			t.Fatalf("the %s's copy is not used", source)
		}
		if _, err := f.Pop(); err != nil || !bytes.Equal(e.Data, entryOf(cut)) {
			t.Errorf("with the %s's copy, the entry is not the leader's: %v", source, err)
		}
	}
}

func TestFollowersWithDifferentCopiesEachRebuildTheEntry(t *testing.T) {
	batches := []*wire.Batch{batchOf(1, 2), batchOf(2, 2), batchOf(3, 2)}
	holders := [][]uint64{{2, 3}, {4}, {2, 3, 4, 5}}
	l, entry := NewBatchStripper(crc32.ChecksumIEEE), entryOf(batches...)
	for i, b := range batches {
		l.Note(wire.BatchID{Incarnation: b.Incarnation, Number: b.Number}, b.SizeVT(), nil, slices.Clone(holders[i]))
	}
	for id := uint64(2); id <= 5; id++ {
		f := NewBatchRestorer(1<<20, crc32.ChecksumIEEE)
		for i, b := range batches {
			if slices.Contains(holders[i], id) {
				f.Keep(copyOf(b))
			}
		}
		e := &wire.LogEntry{Term: 1, Data: entry}
		l.Strip(e, id, 0)
		f.Hold(Append{From: 1, Message: &wire.Message{Raft: &wire.Raft{Entries: []*wire.LogEntry{e}}}}, 0)
		if !HasGaps(e) || !f.Ready() {
			t.Fatalf("follower %d was sent the gaps %v", id, e.Gaps)
		}
		if _, err := f.Pop(); err != nil || !bytes.Equal(e.Data, entry) {
			t.Errorf("follower %d has another entry: %v", id, err)
		}
	}
}
