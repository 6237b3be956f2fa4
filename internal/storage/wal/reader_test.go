package wal

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func labelled(term, first, last uint64) (r Record) {
	for index := first; index <= last; index++ {
		r.Entries = append(r.Entries, &raftpb.Entry{Index: new(index), Term: new(term), Data: fmt.Appendf(nil, "%300d/%d", index, term)})
	}
	return r
}

// replacedLog has entries 1 to 50 of term 1, and 51 to 150 of term 2, which replace others over several segments.
func replacedLog(t *testing.T) *Log {
	l, _, _ := recoverLog(t, realFolder(t), 4<<10, 0)
	write := func(term, first, last uint64) {
		for ; first < last; first += 5 {
			must(t, l.Write([]Record{labelled(term, first, first+4)}))
			must(t, l.Sync())
			must(t, l.Prepare())
		}
	}
	write(1, 1, 100)
	write(2, 51, 150)
	return l
}

func TestAReaderFindsEachEntryAndNoneThatWasReplaced(t *testing.T) {
	r := replacedLog(t).NewReader()
	for i := range uint64(450) {
		after := i * (1 + i/150*6) % 150 // in order, and then by leaps
		span := Span{After: after, Last: 50, Term: 1, Bytes: 1000}
		if after >= 50 {
			span.Last, span.Term = 150, 2
		}
		got, err := r.Read(span)
		must(t, err)
		want := labelled(span.Term, after+1, min(after+3, span.Last)).Entries
		if len(got) != len(want) {
			t.Fatalf("%+v gave %d entries", span, len(got))
		}
		for j := range want {
			if string(got[j].Data) != string(want[j].Data) {
				t.Fatalf("%+v gave %s", span, got[j].Data)
			}
		}
	}
}

func TestAReaderFailsOnWhatIsReleasedOrCorrupt(t *testing.T) {
	l := replacedLog(t)
	r := l.NewReader()
	must(t, l.Release(110))
	must(t, l.Prepare())
	if got, err := r.Read(Span{After: 60, Last: 150, Term: 2, Bytes: 1000}); err == nil {
		t.Errorf("it read %d released entries", len(got))
	}
	rest := Span{After: 110, Last: 150, Term: 2, Bytes: 1 << 20}
	_, err := r.Read(rest)
	must(t, err)
	overwrite(t, l.fs, l.live[1].number, 1000, func(b []byte) { b[0]++ }, 1)
	if got, err := r.Read(rest); err == nil {
		t.Errorf("it read %d entries through a corrupt one", len(got))
	}
}
