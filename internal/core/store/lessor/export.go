package lessor

import (
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

const (
	// An export puts a lease's owner above the ttlBits of its TTL, and then flags, where older formats have zeros.
	ttlBits      = 34
	scaledBit    = 58
	chosenBit    = 59
	displacedBit = 60 // the record is only a stamp
	reprievedBit = 61 // the number of reprieves follows the record
	stallBit     = 62 // the record is only a lease.Stall
)

// Records is how many records Stage encodes.
func (l *Lessor) Records() int { return l.Len() + l.Displaced() + l.Stalls() }

// ExportBytes estimates what Stage and HoldersStages write, and errs on the large side.
func (l *Lessor) ExportBytes() int {
	const recordBytes = 40
	return l.Records()*recordBytes + l.holdersBytes(holderPrefix)
}

// Stage encodes the leases as they are now, a part at a time, then the displaced stamps, and then the stalls.
func (l *Lessor) Stage() func([]byte, int) ([]byte, bool) {
	leases := l.Snapshot()
	next, records := 0, leases.Len()+leases.Displaced()
	return func(b []byte, limit int) (_ []byte, done bool) {
		for ; next < leases.Len() && len(b) < limit; next++ {
			leases.Check(next)
			each := leases.At(next)
			packed := bit(each.Chosen)<<chosenBit | bit(each.Scaled)<<scaledBit | int64(each.Owner)<<ttlBits | each.TTL
			packed |= bit(each.Reprieves > 0) << reprievedBit
			b = codec.AppendNumbers(b, each.ID, packed, each.Deadline, int64(each.Renewal.Sender), int64(each.Renewal.Sequence))
			if each.Reprieves > 0 {
				b = codec.AppendNumbers(b, int64(each.Reprieves))
			}
		}
		for ; next < records && len(b) < limit; next++ {
			leases.Check(next)
			d := leases.DisplacedAt(next - leases.Len())
			b = codec.AppendNumbers(b, d.Lease, 1<<displacedBit, 0, int64(d.Sender), int64(d.Sequence))
		}
		if next < records {
			return b, false
		}
		for _, stall := range leases.Stalls {
			b = codec.AppendNumbers(b, stall.From, 1<<stallBit, stall.To, 0, 0)
		}
		return b, true
	}
}

// Import replaces the leases by those that follow in d: their number, and then what Stage wrote. HasKeys speaks for the store.
func (l *Lessor) Import(d *codec.Decoder, format uint8, clock int64, hasKeys func(id int64) bool) (ok bool) {
	l.Clear(clock)
	for n := d.Count(); n > 0; n-- {
		id, packed, deadline := d.Int(), d.Int(), d.Int()
		each := lease.Lease{
			ID: id, TTL: packed & (1<<ttlBits - 1), Deadline: deadline,
			Owner:  uint32(packed>>ttlBits) & session.OwnerMask,
			Scaled: packed>>scaledBit&1 != 0, Chosen: packed>>chosenBit&1 != 0,
		}
		if format >= version.FirstState {
			each.Renewal = lease.Stamp{Sender: d.Uint(), Sequence: d.Uint()}
		}
		if packed>>reprievedBit&1 != 0 {
			each.Reprieves = uint8(d.Int())
		}
		switch {
		case packed>>displacedBit&1 != 0:
			l.AddDisplaced(lease.Displaced{Lease: id, Stamp: each.Renewal})
		case packed>>stallBit&1 != 0:
			l.NoteTick(id, deadline)
		case d.Short() || id == 0 || l.Has(id):
			return false
		default:
			l.Add(each, hasKeys(id))
		}
	}
	return true
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
