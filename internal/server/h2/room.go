package h2

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// A message is huge beyond one part in hugePart of the limit.
	hugePart = 32
	// Claims leave one part in sparePart of the limit.
	sparePart = 128
	// The overdraft is one part in overdraftPart of the limit.
	overdraftPart = 4
	// The line is looked at every lookEvery, or less often if it is so long that that would take more than
	// one part in lookingPart of the time. Only one look in thoroughEvery finds all the claims that have gone.
	lookEvery     = time.Millisecond
	lookingPart   = 5
	thoroughEvery = 32
	// A tenant's line is stuck if none of its claims has been granted for so long.
	stuckAfter = 3 * time.Second
	// Room is wanted once a claim has waited for wantedAfter, and for wantedFor afterwards.
	wantedAfter, wantedFor = 250 * time.Millisecond, 2 * time.Second
)

// A Room is a limit on messages, and the line of those who wait for some of it. Its methods are safe
// for concurrent use, and do not block.
//
// Whoever waits must hold next to nothing meanwhile, or the line might never move. For the exception see Stream.await.
type Room struct {
	// HeapIsWanted reports whether a response that is beyond all shares is waiting for memory. It may be replaced before first use.
	HeapIsWanted func() bool

	limit     *share.Limit
	overdraft *share.Limit // see Overdraw
	// pass is held by the one call that has been promised room although there was none. See Stream.await.
	pass   atomic.Bool
	length atomic.Int64

	mu      sync.Mutex
	joined  []Claim // since the last look
	tenants map[share.Tenant]*waitingTenant
	wants   map[share.Tenant]want
}

// A want says that a tenant's claim had waited for wantedAfter, and what the tenant and that client held.
type want struct {
	at             time.Time
	tenant, client int64
}

type waitingTenant struct {
	claims            int
	grantedAt, leftAt time.Time
}

// forgotten keeps a tenant whose line is stuck for a while after that has emptied, so that its next claim need not find that out again.
func (p *waitingTenant) forgotten(now time.Time) bool {
	return p.claims == 0 && (p.leftAt.Sub(p.grantedAt) < stuckAfter || now.Sub(p.leftAt) >= stuckAfter)
}

// A Claim is a place in a Room's line. Its functions run on the line's goroutine, and must not block.
type Claim struct {
	Holder share.Holder
	Bytes  int
	// Later is what the claimant may ask for while it holds these bytes. So much must be left free.
	Later int
	// Ahead says that it holds much already, and comes before those who do not.
	Ahead bool
	// Optional says that the claimant would go on without the room rather than stand in a line that is stuck.
	Optional bool
	// Gone reports whether the claimant has stopped waiting.
	Gone func() bool
	// Done is called once. If the bytes were taken, the claimant must release them from the limit.
	Done func(taken bool)

	since time.Time
}

// NewRoom returns a room in which nobody waits.
func NewRoom(limit *share.Limit) *Room {
	return &Room{
		HeapIsWanted: func() bool { return false },
		limit:        limit, overdraft: share.NewLimit(limit.Capacity() / overdraftPart),
		tenants: map[share.Tenant]*waitingTenant{}, wants: map[share.Tenant]want{},
	}
}

// Cost is what a message counts for: no more than half of the limit, so that any can be sent at some time.
func (r *Room) Cost(bytes int) int { return int(min(int64(bytes), r.limit.Capacity()/2)) }

// PromiseCost is what the promise of room for a response counts for. Most are never called on, so none is huge.
func (r *Room) PromiseCost(bytes int) int { return min(bytes, r.hugeBytes()) }

func (r *Room) hugeBytes() int { return int(r.limit.Capacity() / hugePart) }

// Take takes bytes from the limit if there is room now.
func (r *Room) Take(h share.Holder, bytes int) bool {
	return r.fits(bytes) && r.limit.Take(h, int64(bytes))
}

// Overdraw is for the response of a write that has run and finds no room, which may all be promised to others. It takes
// the bytes from an overdraft that is never promised, and reports whether that had so many. It has if they were reserved.
func (r *Room) Overdraw(h share.Holder, bytes int, reserved bool) bool {
	if reserved {
		r.overdraft.Force(h, int64(bytes))
		return true
	}
	return r.overdraft.Total()+int64(bytes) <= r.overdraft.Capacity() && r.overdraft.Take(h, int64(bytes))
}

// Repay undoes Overdraw.
func (r *Room) Repay(h share.Holder, bytes int) { r.overdraft.Release(h, int64(bytes)) }

// A limit admits one item of any size, and a huge one could take what is reserved for others. So it must leave a quarter free.
func (r *Room) fits(bytes int) bool {
	return bytes <= r.hugeBytes() || r.limit.Total()+int64(bytes) <= r.limit.Capacity()/4*3
}

// grant is Take for one who can wait, and so leaves a little of the share to those who cannot.
func (r *Room) grant(h share.Holder, bytes, later int) bool {
	if h.Tenant == share.Unauthenticated { // whose share is less than a large message
		return r.Take(h, bytes)
	}
	return r.fits(bytes) && r.limit.TakeLeaving(h, int64(bytes), int64(later)+r.limit.Capacity()/sparePart)
}

// TakeInTurn grants a claim at once, if there is room and none of its tenant's is in the line.
func (r *Room) TakeInTurn(h share.Holder, bytes int) bool { return r.takeInTurn(h, bytes, 0) }

func (r *Room) takeInTurn(h share.Holder, bytes, later int) bool {
	if r.length.Load() > 0 {
		r.mu.Lock()
		waits := r.tenants[h.Tenant] != nil && r.tenants[h.Tenant].claims > 0
		r.mu.Unlock()
		if waits {
			return false
		}
	}
	return r.grant(h, bytes, later)
}

// Wait puts a claim in the line.
func (r *Room) Wait(c Claim) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.since = time.Now(); r.tenants[c.Holder.Tenant] == nil || r.tenants[c.Holder.Tenant].forgotten(c.since) {
		r.tenants[c.Holder.Tenant] = &waitingTenant{grantedAt: c.since}
	}
	r.tenants[c.Holder.Tenant].claims++
	r.joined = append(r.joined, c)
	if r.length.Add(1) == 1 {
		go r.serve()
	}
}

// Wanted reports whether somebody has lately had to wait for more than a moment, who held no more than h does. One
// who held more waits for its own share. Tenants are compared, and within one tenant, clients.
// One who waits for the heap wants it of every client that holds a huge amount.
func (r *Room) Wanted(h share.Holder) bool {
	tenant, client := r.limit.Held(h)
	if client > int64(r.hugeBytes()) && r.HeapIsWanted() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for p, w := range r.wants {
		if time.Since(w.at) < wantedFor && (p == h.Tenant && w.client <= client || p != h.Tenant && w.tenant <= tenant) {
			return true
		}
	}
	return false
}

func (r *Room) anyWant() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.wants, func(_ share.Tenant, w want) bool { return time.Since(w.at) >= wantedFor })
	return len(r.wants) > 0 || r.HeapIsWanted()
}

// noteWants keeps, for each tenant, the client that has lately waited while it held the least. It needs r.mu.
func (r *Room) noteWants(line []Claim, now time.Time) {
	maps.DeleteFunc(r.wants, func(_ share.Tenant, w want) bool { return now.Sub(w.at) >= wantedFor })
	for _, c := range line {
		if now.Sub(c.since) < wantedAfter {
			return
		}
		tenant, client := r.limit.Held(c.Holder)
		if w, ok := r.wants[c.Holder.Tenant]; !ok || client <= w.client {
			r.wants[c.Holder.Tenant] = want{now, tenant, client}
		}
	}
}

// serve runs while anybody waits. Looking now and then spares every release a look at the line.
func (r *Room) serve() {
	var ahead, line []Claim
	for looks := 1; ; looks++ {
		began := time.Now()
		r.mu.Lock()
		for _, c := range r.joined {
			if c.Ahead {
				ahead = append(ahead, c)
			} else {
				line = append(line, c)
			}
		}
		if r.joined = nil; looks%thoroughEvery == 0 {
			r.noteWants(line, began)
		}
		maps.DeleteFunc(r.tenants, func(_ share.Tenant, p *waitingTenant) bool { return p.forgotten(began) })
		r.mu.Unlock()
		before := len(ahead) + len(line)
		ahead = r.look(ahead, began, looks%thoroughEvery == 0)
		line = r.look(line, began, looks%thoroughEvery == 0)
		if r.length.Add(int64(len(ahead)+len(line)-before)) == 0 {
			return
		}
		time.Sleep(max(lookEvery, (lookingPart-1)*time.Since(began)))
	}
}

// look grants what it can, oldest first, and returns the other claims.
func (r *Room) look(line []Claim, now time.Time, thorough bool) (left []Claim) {
	left = line[:0]
	leastRefused := map[share.Holder]int{}
	for _, c := range line {
		if least, refused := leastRefused[c.Holder]; refused && c.Bytes+c.Later >= least && !thorough {
			left = append(left, c)
		} else if taken := r.grant(c.Holder, c.Bytes, c.Later); taken || c.Gone() || c.Optional && r.isStuck(c.Holder.Tenant, now) {
			r.leave(c.Holder.Tenant, taken || c.Ahead && !r.isStuck(c.Holder.Tenant, now), now)
			c.Done(taken)
		} else {
			left, leastRefused[c.Holder] = append(left, c), c.Bytes+c.Later
		}
	}
	clear(line[len(left):])
	return left
}

func (r *Room) isStuck(tenant share.Tenant, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Sub(r.tenants[tenant].grantedAt) >= stuckAfter
}

func (r *Room) leave(tenant share.Tenant, moved bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.tenants[tenant]
	if moved {
		p.grantedAt = now
	}
	p.claims, p.leftAt = p.claims-1, now
}
