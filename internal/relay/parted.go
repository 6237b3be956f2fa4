package relay

import (
	"hash/maphash"
	"maps"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/routing"
)

// A relay that is cut off sends away the watches of etcd's Go client, and one that knows no other endpoint comes back.
// It does so with the very request that begins a new watch, which a compaction meanwhile would end. So the relay
// remembers where each one stood, and takes it up as if it had been kept: as resumed, and only in the same history.

const (
	// partedFor is how long each is remembered, not counting the time for which the relay is cut off. A client that was
	// cut off too hears that its stream has ended only at TCP's next retransmission, which may be two minutes later.
	partedFor = 150 * time.Second
	// partedSweep is how often those that are older are dropped.
	partedSweep = 10 * time.Second
	maxParted   = watchBytes / watchOverheadBytes
)

type parted struct {
	seed          maphash.Seed
	places        map[uint64]time.Duration // when each was noted, by served
	served, swept time.Duration            // a clock that stands still while the relay is cut off
	tendedAt      time.Time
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
	if p.places == nil {
		*p = parted{seed: maphash.MakeSeed(), places: map[uint64]time.Duration{}, tendedAt: r.now}
	}
	for _, w := range f.watches {
		if !w.ended && (w.resumed || f.answers > w.answers) && len(p.places) < maxParted {
			p.places[p.digest(w.create, f.place(w))] = p.served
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
	p := &r.parted
	if p.places == nil {
		return
	}
	if !r.cutOff() {
		p.served += r.now.Sub(p.tendedAt)
	}
	if p.tendedAt = r.now; p.served-p.swept < partedSweep {
		return
	}
	p.swept = p.served
	maps.DeleteFunc(p.places, func(_ uint64, noted time.Duration) bool { return p.served-noted > partedFor })
	if len(p.places) == 0 {
		p.places = nil
	}
}
