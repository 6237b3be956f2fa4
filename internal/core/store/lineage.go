package store

import (
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// lineageFormat is the first format of the state that has a lineage.
const lineageFormat = 5

// Lineage identifies the history up to the last entry applied. Like the roster, it is no part of Hash.
func (s *Store) Lineage() lineage.Lineage { return s.lineage }

// extendLineage notes an entry, before the store's own index and term move to it.
func (s *Store) extendLineage(index, term, mark uint64, tick *wire.Tick) {
	founds := !s.lineage.Named() && tick.GetOwnClusterId()
	if founds || lineage.Epoch(term) != lineage.Epoch(s.term) && s.runs(version.Fourth) {
		s.lineage = s.lineage.WithOwnClusterID()
	}
	s.lineage = s.lineage.Extend(index, term).Commit(index, term, mark).WithName(tick.GetHistoryName())
}

// keepElection notes the entry that has just been applied, if it has an election's mark, or is the first since which those are kept.
func (s *Store) keepElection(elected bool) {
	if s.runs(version.Fifth) && (elected || !s.lineage.KeepsElections()) {
		s.lineage = s.lineage.WithElection()
	}
}

// splitMark returns an entry's mark, and the rest of it. A leader's first entry has nothing else, and is applied as an empty one.
func splitMark(e *wire.Entry) (mark uint64, rest *wire.Entry) {
	if e.GetTag() != 0 && e.Change == nil {
		return e.Tag, nil
	}
	return e.GetTag(), e
}

// digest summarises the state with its old versions, which Hash leaves out. It visits every record.
func (s *Store) digest() uint64 {
	s.table.writeAllMarkers()
	sum := mix(s.Hash(), s.index)
	s.table.bySeq.Ascend(1, func(seq uint64, at ref) bool {
		r := s.table.record(at)
		sum = mix(sum, seq, r.HashWith(s.table.keyOf(r), r.Value()))
		return true
	})
	return sum
}

func (s *Store) exportLineage(b []byte) []byte {
	encoded, _ := s.lineage.Encode().MarshalVT() // it cannot fail
	return s.exportJump(codec.AppendBlob(b, encoded))
}

func (s *Store) importLineage(d *codec.Decoder, format uint8) (ok bool) {
	encoded := new(wire.Lineage)
	if format >= lineageFormat && encoded.UnmarshalVTUnsafe(d.Blob()) != nil {
		return false
	}
	s.lineage = lineage.Decode(encoded)
	return s.importJump(d, format)
}
