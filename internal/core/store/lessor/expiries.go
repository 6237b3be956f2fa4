package lessor

import (
	"bytes"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// MaxExpiries is how many expired leases are remembered.
const MaxExpiries = 1024

// expiries is a ring of the leases that have expired last.
type expiries struct {
	ring  []expiry
	total uint64
}

type expiry struct {
	id, ttl            int64
	renewedAt, endedAt int64
	index              uint64
	holder             string // encoded
	keys               int64
	keyBytes           int // before the cut
	key                [service.ShownKeyBytes]byte
}

// NoteExpiry is told of a lease that the entry at an index is about to end for want of a renewal.
// It copies the start of firstKey, which is nil if the lease has no keys.
func (l *Lessor) NoteExpiry(id int64, index uint64, keys int64, firstKey []byte) {
	past := &l.expiries
	if len(past.ring) < MaxExpiries {
		past.ring = append(past.ring, expiry{})
	}
	e := &past.ring[past.total%MaxExpiries]
	past.total++

	ended, _ := l.Get(id)
	*e = expiry{
		id: id, ttl: ended.TTL, renewedAt: ended.RenewedAt(), endedAt: l.Clock(), index: index,
		holder: l.Holder(id), keys: keys, keyBytes: len(firstKey),
	}
	copy(e.key[:], firstKey)
}

// ExpiredInAll counts the calls of NoteExpiry.
func (l *Lessor) ExpiredInAll() uint64 { return l.expiries.total }

// Expired returns the leases that have expired last, newest first.
func (l *Lessor) Expired() []*api.LeaseReport {
	past := &l.expiries
	reports := make([]*api.LeaseReport, len(past.ring))
	for i := range reports {
		e := &past.ring[(past.total-1-uint64(i))%MaxExpiries]
		holder := decodeHolder(e.holder)
		reports[i] = &api.LeaseReport{
			Id: e.id, Ttl: e.ttl, User: []byte(holder.User), Client: []byte(holder.Client),
			RenewedAgo: l.since(e.renewedAt), ExpiredAgo: l.since(e.endedAt), ExpiredIndex: e.index,
			Keys: e.keys, Key: bytes.Clone(e.key[:min(e.keyBytes, service.ShownKeyBytes)]), KeyCut: e.keyBytes > service.ShownKeyBytes,
		}
	}
	return reports
}

// Describe reports on a lease that has so many keys. It gives only the ID, if there is no such lease.
func (l *Lessor) Describe(id, keys int64) *api.LeaseReport {
	described, found := l.Get(id)
	if !found {
		return &api.LeaseReport{Id: id}
	}
	holder, _ := l.HolderOf(id)
	return &api.LeaseReport{
		Id: id, Ttl: described.TTL, User: []byte(holder.User), Client: []byte(holder.Client),
		RenewedAgo: l.since(described.RenewedAt()), Keys: keys,
	}
}

func (l *Lessor) since(at int64) int64 { return max(l.Clock()-at, 0) * int64(time.Millisecond) }
