package h2

import (
	"sync"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A Reservation is room for the response of a write that has turned out to be costly, and has not run yet. It is a
// service.ResultRoom. Its methods are safe for concurrent use, and do not block.
type Reservation struct {
	Room   *Room
	Holder share.Holder
	// Promised is what the write has been promised already.
	Promised int
	// Over reports whether the call has ended.
	Over func() bool

	mu           sync.Mutex
	source       *share.Limit
	taken        int64 // from that
	made, closed bool
}

// Reserve sets aside so many bytes, in place of any that were, and reports whether it could. The limit may
// be all promised to writes that want more, so it tries the overdraft first.
func (v *Reservation) Reserve(bytes int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.reserve(bytes)
}

func (v *Reservation) reserve(bytes int) bool {
	v.release()
	r := v.Room
	switch loan, cost := min(bytes, int(r.overdraft.Capacity())), r.Cost(bytes); {
	case v.closed || bytes <= v.Promised:
	case r.Overdraw(v.Holder, loan, false):
		v.source, v.taken = r.overdraft, int64(loan)
	case r.grant(v.Holder, cost, 0):
		v.source, v.taken = r.limit, int64(cost)
	case r.overdraft.TakeFirst(v.Holder, int64(bytes), r.overdraft.Capacity()+int64(bytes), r.overdraft.Capacity()+2*int64(bytes)):
		v.source, v.taken = r.overdraft, int64(bytes)
	default:
		return false
	}
	v.made = bytes > 0
	return true
}

// Abandoned implements service.ResultRoom.
func (v *Reservation) Abandoned() bool {
	over := v.Over()
	v.mu.Lock()
	defer v.mu.Unlock()
	return over || v.closed
}

// Close gives the room back for a response of so many bytes to take, and reports whether there was any. If none
// was set aside, as when another copy ran the write, it is asked for now.
func (v *Reservation) Close(bytes int) (made bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.made {
		v.reserve(bytes)
	}
	made, v.closed = v.made, true
	v.release()
	return made
}

func (v *Reservation) release() {
	if v.taken > 0 {
		v.source.Release(v.Holder, v.taken)
	}
	v.taken, v.made = 0, false
}

// NewReservation returns one for the call, which has nothing yet beyond any Promise. It must be closed.
func (s *Stream) NewReservation() *Reservation {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return &Reservation{Room: s.conn.server.limits.Room, Holder: s.holder, Promised: s.promised, Over: s.IsOver, closed: s.over()}
}

// IsOver reports whether the call has ended, as it has if its client has canceled it or hung up.
func (s *Stream) IsOver() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.over()
}
