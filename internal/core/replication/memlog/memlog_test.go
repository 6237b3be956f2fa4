package memlog

import (
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

func entriesOfTerm(term, first, last uint64) (entries []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(term)})
	}
	return entries
}

// Raft's Storage gives the slice to its caller, which keeps it in messages that are yet to be sent.
func TestEntriesBelongToTheCaller(t *testing.T) {
	changes := map[string]func(*Log){
		"a new leader's entries": func(log *Log) { log.Append(entriesOfTerm(2, 2, 2)) },
		"trimming":               func(log *Log) { log.Trim(3, 0) },
	}
	for name, change := range changes {
		log, want := new(Log), entriesOfTerm(1, 1, 3)
		log.Append(want)
		got, err := log.Entries(1, 4, math.MaxUint64)
		if err != nil {
			t.Fatal(err)
		}
		change(log)
		if !slices.Equal(got, want) {
			t.Errorf("after %s, the entries already handed out are %v", name, got)
		}
	}
}

func TestAppliedEntriesAreRebuiltAsTheyWere(t *testing.T) {
	log, want := new(Log), slices.Concat(entriesOfTerm(1, 1, 2), entriesOfTerm(3, 3, 5))
	for i, e := range want {
		e.Data = []byte{byte(i)}
	}
	log.Append(want)
	log.Trim(4, math.MaxInt)
	got, err := log.Entries(1, 6, math.MaxUint64)
	if err != nil || !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %v and %v, want %v", got, err, want)
	}
	if got[0] == want[0] || got[3] == want[3] {
		t.Error("raft's form of an applied entry was kept")
	}
}

// B1503. A peer would log the entry as it came, with a checksum of its own.
func TestAnAppliedEntryThatIsDamagedIsNotGivenOut(t *testing.T) {
	for name, flip := range map[string]func(*heldEntry){
		"data": func(e *heldEntry) { e.data[3] ^= 1 },
		"term": func(e *heldEntry) { e.term ^= 4 },
	} {
		t.Run(name, func(t *testing.T) {
			log, entries := new(Log), entriesOfTerm(1, 1, 3)
			entries[1].Data = []byte("a put")
			log.Append(entries)
			log.Trim(3, math.MaxInt)
			if _, err := log.Entries(1, 4, math.MaxUint64); err != nil {
				t.Fatal(err)
			}
			flip(log.held(2))
			defer func() {
				if _, noticed := recover().(intact.Damage); !noticed {
					t.Error("the damage was not noticed")
				}
			}()
			_, _ = log.Entries(1, 4, math.MaxUint64)
		})
	}
}
