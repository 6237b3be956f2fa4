package store

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// The small state is everything but the records. It ends an export, and replaces the
// importer's own. This file reads it, and smallexport.go writes it.

// sharesFormat is the first format of the state that has users' floors and skipped commands.
const sharesFormat = 6

// withParty puts an owner or a payer above a small number, where older formats have zeros.
func withParty(small uint8, party uint32) int64 { return int64(party)<<8 | int64(small) }

func (d *decoder) withParty() (small uint8, party uint32) {
	n := d.uint()
	return uint8(n), newOwnerID(uint32(n >> 8)).party()
}

func (s *Store) exportFloorsAndSkips(b []byte) []byte {
	return s.skipped.export(s.sessions.floors.export(b))
}

func (s *Store) importFloorsAndSkips(d *decoder, format uint8) (ok bool) {
	s.skipped = nil
	if format >= sharesFormat {
		s.sessions.floors.restore(d)
		s.skipped = restoreSkips(d)
	}
	return !d.short
}

func (s *Store) importSmallState(data []byte, format uint8) error {
	d := &decoder{rest: data}
	s.withdrawable = restoreWithdrawableSet(d, format)
	hash, index, term, rev := d.uint(), d.uint(), d.uint(), d.int()
	newest := s.rev
	s.rev, s.spent, s.explicit, s.historySeq = rev, d.int(), d.int(), d.uint()
	s.compactedSpent, s.clock, s.quotaLimit, s.grants = d.int(), d.int(), d.int(), d.uint()

	ok := s.importLeases(d, format) && s.sessions.restore(d) && s.importLineage(d, format) && s.importFloorsAndSkips(d, format) &&
		s.importDeletions(d, format) && s.importRoster(d)
	s.alarms.restore(d)
	if !ok || !s.importAccess(d, format) || d.short || len(d.rest) != 0 || rev < newest {
		return fmt.Errorf("%w: malformed small state", ErrCorrupt)
	}
	if got := s.Hash(); got != hash {
		return fmt.Errorf("%w: the state's hash is %016x, but the exporter's was %016x", ErrCorrupt, got, hash)
	}
	s.index, s.term = index, term
	s.lineage = s.lineage.Extend(index, term)
	return nil
}

func (ss *sessions) restore(d *decoder) (ok bool) {
	ss.reset()
	ss.minBorn, ss.uses = d.uint(), d.uint()
	for n := d.count(); n > 0; n-- {
		s := session{id: d.uint(), use: d.uint(), lowest: d.uint(), minBorn: d.uint(), maxBorn: d.uint(), lastUsed: d.int()}
		if s.id == 0 || s.use > ss.uses || ss.table.find(s.id) != nil {
			return false
		}
		results, owner := d.withParty()
		s.owner = newOwnerID(owner)
		if !ss.restoreRing(d, ss.open(s), int(results)) {
			return false
		}
	}
	for _, stub := range []bool{false, true} {
		for n := d.count(); n > 0; n-- {
			owner, sequence := ss.table.find(d.uint()), d.uint()
			code, payer := d.withParty()
			if owner == nil {
				return false
			}
			if _, repeated := owner.result(sequence); repeated {
				return false
			}
			o := outcome{session: owner, sequence: sequence, payer: payer, stub: stub}
			if codes.Code(code) == codes.OK {
				o.result.Body = d.ownBlob()
			} else {
				o.result.Err = restoreError(codes.Code(code), string(d.blob()))
			}
			ss.spill(o)
		}
	}
	return true
}

// manyResults stands for a ring's length if that needs more than a byte. The length then follows.
const manyResults = 255

func (ss *sessions) restoreRing(d *decoder, s *session, results int) (ok bool) {
	if results == manyResults {
		results = d.count()
	}
	for range results {
		sequence := d.uint()
		body := d.blob()
		i, repeated := s.small.search(sequence) // Older formats have them in any order.
		if repeated || len(body) > smallResultBytes || s.small.len()-i > maxRingShift {
			return false
		}
		ss.insertSmall(s, i, sequence, body)
	}
	return true
}

// writeErrors holds the errors that a session can keep, by their text.
var writeErrors = func() map[string]error {
	byText := map[string]error{}
	for _, err := range []error{
		rpctypes.ErrGRPCKeyNotFound, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev, rpctypes.ErrGRPCNoSpace,
		rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCLeaseExist, rpctypes.ErrGRPCLeaseTTLTooLarge, api.ErrResultDropped,
		rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCCorrupt,
		api.ErrSkipped, api.ErrTooCostly,
	} {
		byText[status.Convert(err).Message()] = err
	}
	return byText
}()

func restoreError(code codes.Code, text string) error {
	if err := writeErrors[text]; err != nil {
		return err
	}
	return status.Error(code, text)
}
