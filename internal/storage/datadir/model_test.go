package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

var (
	self = Identity{ClusterID: 0xc1, MemberID: 0xa1, Name: "a"}
)

// entryAt makes an entry whose data follow from its position.
func entryAt(index, term uint64) *raftpb.Entry {
	size := (index*131 + term*977) % 700
	if index%41 == 0 {
		size *= 12 // more than a test's segment
	}
	return &raftpb.Entry{Index: &index, Term: &term, Data: bytes.Repeat(fmt.Appendf(nil, "%d/%d ", index, term), int(size/6))}
}

// A machine remembers the term of each entry applied. Its chunks are a first
// index followed by terms.
type machine struct {
	terms   []uint64
	wrong   error
	refuses bool
}

func (m *machine) Reset() { m.terms = nil }

func (m *machine) Import(chunk []byte) error {
	if m.refuses {
		return errors.New("no thanks")
	}
	if first := binary.LittleEndian.Uint64(chunk); first != uint64(len(m.terms))+1 {
		m.wrong = fmt.Errorf("chunk from %d imported after entry %d", first, len(m.terms))
	}
	for term := range slices.Chunk(chunk[8:], 8) {
		m.terms = append(m.terms, binary.LittleEndian.Uint64(term))
	}
	return nil
}

func (m *machine) ApplyEntry(e *raftpb.Entry) {
	if want := entryAt(uint64(len(m.terms))+1, e.GetTerm()); e.GetIndex() != want.GetIndex() || !bytes.Equal(e.Data, want.Data) {
		m.wrong = fmt.Errorf("bad entry %d applied after entry %d", e.GetIndex(), len(m.terms))
	}
	m.terms = append(m.terms, e.GetTerm())
}

func chunkOf(terms []uint64, from, to int) []byte {
	b := binary.LittleEndian.AppendUint64(nil, uint64(from)+1)
	for _, term := range terms[from:to] {
		b = binary.LittleEndian.AppendUint64(b, term)
	}
	return b
}

// A view is the model of a folder: the term of every entry since the first, and the state.
type view struct {
	terms []uint64
	state wal.State
}

// behind returns what must be recovered from a log that is v and a checkpoint of those terms.
func (v view) behind(checkpoint []uint64) view {
	n := len(checkpoint)
	if len(v.terms) < n || !slices.Equal(v.terms[:n], checkpoint) {
		v.terms = checkpoint
	}
	v.state.Commit = max(v.state.Commit, uint64(n))
	if n > 0 && checkpoint[n-1] > v.state.Term {
		v.state.Term, v.state.Vote = checkpoint[n-1], 0
	}
	return v
}

// viewOf checks what Open promises of any result, and returns it as a view.
func viewOf(got Recovered, m *machine, tailBytes int) (view, error) {
	if m.wrong != nil {
		return view{}, m.wrong
	}
	commit := got.State.Commit
	if commit != uint64(len(m.terms)) || commit < got.Base.Index || commit > got.Base.Index+uint64(len(got.Entries)) {
		return view{}, fmt.Errorf("commit %d with %d applied, base %v and %d entries", commit, len(m.terms), got.Base, len(got.Entries))
	}
	if got.Base.Index > 0 && m.terms[got.Base.Index-1] != got.Base.Term {
		return view{}, fmt.Errorf("base %v has the wrong term", got.Base)
	}
	if got.State.NoKnownLoss && len(got.Damage) > 0 {
		return view{}, errors.New("whole in spite of damage")
	}
	v := view{slices.Clone(m.terms[:got.Base.Index]), got.State}
	for _, e := range got.Entries {
		v.terms = append(v.terms, e.GetTerm())
		if e.GetIndex() != uint64(len(v.terms)) || !bytes.Equal(e.Data, entryAt(e.GetIndex(), e.GetTerm()).Data) {
			return view{}, fmt.Errorf("bad entry %d", e.GetIndex())
		}
		if e.GetIndex() <= commit {
			tailBytes -= len(e.Data)
		}
	}
	if tailBytes < 0 || !slices.Equal(v.terms[:commit], m.terms) {
		return view{}, errors.New("the tail is too long, or is not what was applied")
	}
	return v, nil
}
