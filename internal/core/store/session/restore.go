package session

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// withTenant puts an owner or a payer above a small number, where older formats have zeros.
func withTenant(small uint8, tenant uint32) int64 { return int64(tenant)<<8 | int64(small) }

func readWithTenant(d *codec.Decoder) (small uint8, tenant uint32) {
	n := d.Uint()
	return uint8(n), newOwnerID(uint32(n >> 8)).tenant()
}

// Restore replaces everything by what an Export wrote.
func (ss *Cache) Restore(d *codec.Decoder) (ok bool) {
	ss.Reset()
	ss.minBorn, ss.uses = d.Uint(), d.Uint()
	for n := d.Count(); n > 0; n-- {
		s := Session{id: d.Uint(), use: d.Uint(), lowest: d.Uint(), minBorn: d.Uint(), maxBorn: d.Uint(), lastUsed: d.Int()}
		if s.id == 0 || s.use > ss.uses || ss.table.find(s.id) != nil {
			return false
		}
		results, owner := readWithTenant(d)
		s.owner = newOwnerID(owner)
		if !ss.restoreRing(d, ss.open(s), int(results)) {
			return false
		}
	}
	for _, stub := range []bool{false, true} {
		for n := d.Count(); n > 0; n-- {
			owner, sequence := ss.table.find(d.Uint()), d.Uint()
			code, payer := readWithTenant(d)
			if owner == nil {
				return false
			}
			if _, repeated := owner.result(sequence); repeated {
				return false
			}
			o := outcome{session: owner, sequence: sequence, payer: payer, stub: stub}
			if codes.Code(code) == codes.OK {
				o.result.Body = d.OwnBlob()
			} else {
				o.result.Err = restoreError(codes.Code(code), string(d.Blob()))
			}
			ss.spill(o)
		}
	}
	return true
}

// manyResults stands for a ring's length if that needs more than a byte. The length then follows.
const manyResults = 255

func (ss *Cache) restoreRing(d *codec.Decoder, s *Session, results int) (ok bool) {
	if results == manyResults {
		results = d.Count()
	}
	for range results {
		sequence := d.Uint()
		body := d.Blob()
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

// RestoreFloors reads what AppendFloors wrote.
func (ss *Cache) RestoreFloors(d *codec.Decoder) { ss.floors.restore(d) }

// RestoreOwners reads a list of sessions' owners. It is empty in the formats that have floors.
func (ss *Cache) RestoreOwners(d *codec.Decoder) (ok bool) {
	for id := d.Uint(); id != 0; id = d.Uint() {
		s := ss.table.find(id)
		if s == nil {
			return false
		}
		ss.hash -= s.counted
		ss.setOwner(s, uint32(d.Uint())&OwnerMask)
		ss.count(s)
	}
	return true
}
