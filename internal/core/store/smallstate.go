package store

import (
	"fmt"

	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// The small state is everything but the records. It ends an export, and replaces the
// importer's own. This file reads it, and smallexport.go writes it.

// sharesFormat is the first format of the state that has users' floors and skipped commands.
const sharesFormat = 6

func (x *exporter) appendFloorsAndSkips(b []byte) []byte {
	return x.from.skipped.export(x.from.sessions.AppendFloors(b))
}

// takeSmallState keeps a chunk's part of the small state. With the first, the bulk of the old one goes to make room.
func (m *Importer) takeSmallState(chunk *Parsed) {
	m.arrived = chunk.before.after(chunk.smallState)
	if m.arrived.Bytes == 0 {
		m.arriving = codec.Decoder{}
		return
	}
	if chunk.before.Bytes == 0 {
		m.arriving = codec.Decoder{}
		m.into.sessions.Reset()
		m.into.leases.Clear(m.into.clock)
	}
	m.arriving.Add(chunk.smallState)
}

func (m *Importer) restoreFloorsAndSkips(d *codec.Decoder, format uint8) (ok bool) {
	s := m.into
	s.skipped = nil
	if format >= sharesFormat {
		s.sessions.RestoreFloors(d)
		s.skipped = restoreSkips(d)
	}
	return !d.Short()
}

func (m *Importer) restoreSmallState(d *codec.Decoder, format uint8) error {
	s := m.into
	s.locks.ImportWithdrawable(d, format)
	hash, index, term, rev := d.Uint(), d.Uint(), d.Uint(), d.Int()
	newest := s.rev
	s.rev, s.spent, s.explicit, s.historySeq = rev, d.Int(), d.Int(), d.Uint()
	s.compactedSpent, s.clock, s.quotaLimit, s.grants = d.Int(), d.Int(), d.Int(), d.Uint()

	ok := s.leases.Import(d, format, s.clock, s.table.hasKeys) && s.importVersioned(d, format) &&
		s.sessions.Restore(d) && s.importLineage(d, format) && m.restoreFloorsAndSkips(d, format) &&
		s.importDeletions(d, format) && s.importRoster(d)
	s.alarms.restore(d)
	if !ok || !s.importAccess(d, format) || d.Short() || d.Len() != 0 || rev < newest {
		return fmt.Errorf("%w: malformed small state", ErrCorrupt)
	}
	if got := s.Hash(); got != hash {
		return fmt.Errorf("%w: the state's hash is %016x, but the exporter's was %016x", ErrCorrupt, got, hash)
	}
	s.index, s.term = index, term
	s.lineage = s.lineage.Extend(index, term)
	return nil
}
