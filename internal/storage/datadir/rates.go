package datadir

import "encoding/binary"

// ratesName holds what the replica has learnt of its disk's speed, sealed as the roster is. It may be lost or removed at any time.
const ratesName = "disk-rates"

// Rates are in bytes a second, as in service.DiskRates.
type Rates struct{ Proven, Ceiling int64 }

// KeepRates replaces the stored ones, unless the folder must not be altered yet. One goroutine at a time may call it.
func (s *Storage) KeepRates(r Rates) (kept bool) {
	contents, _ := binary.Append(nil, binary.LittleEndian, r) // cannot fail: the size is fixed
	return s.resumed.Load() && replaceFile(s.fs, ratesName, seal(s.id, contents)) == nil
}

// Rates returns what KeepRates last stored, or zeros.
func (s *Storage) Rates() (r Rates) {
	_, _ = binary.Decode(readSealed(s.fs, ratesName, s.id), binary.LittleEndian, &r) // It changes nothing if there is too little.
	return r
}
