package memlog

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// An entry's kind shows in its first bytes, so the log can be searched without decoding it.
var (
	batchTag  = tagOf(&wire.Entry{Batches: []*wire.Batch{{}}})
	changeTag = tagOf(&wire.Entry{Change: &wire.Change{}})
)

func tagOf(empty *wire.Entry) []byte {
	encoded, _ := empty.MarshalVT() // it cannot fail
	return encoded[:len(encoded)-1]
}

// HoldsBatch reports whether an entry holds clients' commands.
func HoldsBatch(e *raftpb.Entry) bool { return bytes.HasPrefix(e.Data, batchTag) }

// HoldsChange reports whether an entry holds a membership change.
func HoldsChange(e *raftpb.Entry) bool { return bytes.HasPrefix(e.Data, changeTag) }

// Decode returns what a replica applies for an entry, sharing the entry's bytes. It returns nil for an
// entry that holds nothing, or nothing readable. Every replica then skips that entry alike.
func Decode(e *raftpb.Entry) *wire.Entry { return DecodeWith(new(wire.Decoder), e) }

// DecodeWith is Decode, with commands that last until the decoder is reset.
func DecodeWith(d *wire.Decoder, e *raftpb.Entry) *wire.Entry {
	decoded := new(wire.Entry)
	if len(e.Data) == 0 || d.Entry(e.Data, decoded) != nil {
		return nil
	}
	return decoded
}

// HasChange reports whether a held entry after the given index is a membership change that matches.
func (l *Log) HasChange(after uint64, matches func(*wire.Change) bool) bool {
	for i := max(after, l.base.Index) + 1; i <= l.Last().Index; i++ {
		if e := l.At(i); HoldsChange(e) && matches(Decode(e).GetChange()) {
			return true
		}
	}
	return false
}
