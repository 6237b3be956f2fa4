package relay

import (
	"hash/maphash"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/routing"
)

// A relay that is cut off sends away the watches of etcd's Go client, and one that knows no other endpoint comes back.
// It does so with the very request that begins a new watch, which a compaction meanwhile would end. So the relay
// remembers where each one stood, and takes it up as if it had been kept: as resumed, and only in the same history.

const (
	// partedFor is how long they are remembered once the relay is no longer cut off.
	partedFor = 10 * time.Second
	maxParted = watchBytes / watchOverheadBytes
)

type parted struct {
	seed     maphash.Seed
	places   map[uint64]struct{}
	cutOffAt time.Time
}

func (p *parted) digest(create *pb.WatchCreateRequest, next int64) uint64 {
	return maphash.Comparable(p.seed, [3]uint64{maphash.Bytes(p.seed, create.Key), maphash.Bytes(p.seed, create.RangeEnd), uint64(next)})
}

func (r *Relay) cutOff() bool { return r.policy.Best() >= routing.Leaderless }

// rememberParted notes the watches of a stream that is closing. One that is neither resumed nor shown by a probe to have
// caught up is left out, since a voter may have been about to end it as compacted.
func (r *Relay) rememberParted(s *stream) {
	if !r.cutOff() || !s.resumes() {
		return
	}
	p, f := &r.parted, s.feed
	if p.cutOffAt = r.now; p.places == nil {
		p.seed, p.places = maphash.MakeSeed(), map[uint64]struct{}{}
	}
	for _, w := range f.watches {
		if !w.ended && (w.resumed || f.answers > w.answers) && len(p.places) < maxParted {
			p.places[p.digest(w.create, f.place(w))] = struct{}{}
		}
	}
}

// has reports whether a new watch begins where one was sent away. etcd's older clients begin a revision sooner.
func (p *parted) has(w *watch) bool {
	if p.places == nil || w.next == 0 {
		return false
	}
	_, at := p.places[p.digest(w.create, w.next)]
	_, before := p.places[p.digest(w.create, w.next+1)]
	return at || before
}

func (r *Relay) tendParted() {
	if p := &r.parted; r.cutOff() {
		p.cutOffAt = r.now
	} else if r.now.Sub(p.cutOffAt) > partedFor {
		p.places = nil
	}
}
