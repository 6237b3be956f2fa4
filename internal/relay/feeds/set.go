// Package feeds is the part of a relay that serves watches. It turns many clients' streams into few at the replicas,
// and moves those from one replica to another unseen.
//
//	client's stream ── watch ──┐
//	client's stream ── watch ──┴─ topic ──┐
//	                └─ watch ──── topic ──┴─ feed ── link
//
// A feed is one stream at a replica, and a topic is one watch there. Every client's stream starts on a feed of its
// own, so that a replica answers its requests and catches it up. Once it rests it joins a pool: a feed that hundreds
// share, where watches that are alike have one topic (pools.go).
//
// The invariants:
//   - All of a stream's watches are on one feed, so a feed's progress is that of each of its streams.
//   - A topic's cursor is the place of each of its watches. So a feed may leave its replica at any time, and a stream
//     its feed: the watches are asked for again from there. Nothing is queued for a stream in a pool.
//   - For each watch, the feed's stream at the replica has one with the same range and the same credential: its topic,
//     or else its guard. The replica sends that stream nothing once any of those is not permitted.
//   - A watch from now begins at a linearizable read, which its replica makes. So it begins after every write that has been
//     answered, whichever replica has it. Only a replica that forwards a watch names a revision instead (api.SetFloor).
//   - The work at rest is in proportion to the feeds, and not to the streams. All that is in proportion to the streams
//     is done in slices here, and at a bounded pace at the replicas (moves.go).
//
// All of it runs on the relay's loop, but for Open and the methods of what that returns.
package feeds

import (
	"cmp"
	"container/list"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// sliceWork is about how many responses are passed on before the loop looks at its calls again.
	sliceWork = 512
	// maxPendingBytes limits the frames that wait for a later slice. Beyond it they are passed on at once.
	maxPendingBytes = 16 << 20
	// There may be feedsAReplica feeds for each endpoint, counting at least leastReplicas.
	feedsAReplica = 1 << 14
	leastReplicas = 3
)

// A Host is the rest of the relay.
type Host interface {
	// Post has the loop run a function soon. It may be called from any goroutine, and does not block.
	Post(func())
	// Now returns the time of this pass of the loop.
	Now() time.Duration
	// Retain and Release bracket a use of a credential, which may outlive it if that is a token. A stream's has the zero scope.
	Retain(credential []byte, scope api.Scope)
	Release(credential []byte, scope api.Scope)
	// Receipt returns the api.Receipt for a retained token, or nil.
	Receipt(credential []byte, scope api.Scope) []byte
	// Accepted is told that a replica has accepted a credential, and returns whose it is.
	Accepted(credential []byte) share.Tenant
}

// A Link is one connection to a replica, or to another relay.
type Link interface {
	State() routing.State
	// Control queues a frame. It does not keep its argument.
	Control(*api.WatchControl)
	// Fail closes a link that has brought nonsense.
	Fail(error)
}

// A link is what a Set knows of a Link.
type link struct {
	Link
	feeds   list.List     // of *feed
	load    int           // what they weigh
	drainAt time.Duration // none is taken from it before this
	last    []byte        // the response whose events later frames may repeat
}

// A Set is all of a relay's watches.
type Set struct {
	host   Host
	links  []*link
	linked map[uint64]*feed // by the number of its stream at the replica
	visits queue.Schedule[*feed]

	lastStream uint64
	// The IDs that the relay gives to topics and guards follow alias. That is random, and no client is shown any of them.
	alias, lastID int64

	pending      []frame
	pendingBytes int
	work         int // done in this slice

	mover  mover
	pools  pools
	parted parted
	unread unreadEvents

	watchRoom, requestRoom *share.Limit
	heldRoom               *share.Ledger
	feedRoom               *share.Ledger // the replicas' streams, which they may count against the relay as one tenant
}

type frame struct {
	from     Link
	stream   uint64
	response encodedResponse
	end      error
}

// New returns a set without links or streams.
func New(host Host, endpoints int) *Set {
	alias := math.MinInt64 + rand.Int64N(1<<62)
	set := &Set{
		host: host, linked: map[uint64]*feed{}, alias: alias, lastID: alias, mover: newMover(), pools: newPools(),
		requestRoom: share.NewLimit(requestBytes), feedRoom: share.NewLedger(int64(feedsAReplica * max(endpoints, leastReplicas))),
	}
	set.LimitMemory(0, 0)
	return set
}

// LimitMemory lowers the limits on what clients leave unread, and on their watches. Zero is the usual one. It must come before any stream.
func (set *Set) LimitMemory(unread, watches int) {
	lower := func(wish, usual int) int64 { return int64(min(cmp.Or(wish, usual), usual)) }
	set.watchRoom, set.heldRoom = share.NewLimit(lower(watches, watchBytes)), share.NewLedger(lower(unread, backlogBytes))
	set.unread.bytes = lower(unread, unreadBytes)
	set.unread.room = share.NewLedger(set.unread.bytes)
}

func (set *Set) newID() int64 {
	set.lastID++
	return set.lastID
}

func (set *Set) indexOf(l Link) int {
	return slices.IndexFunc(set.links, func(known *link) bool { return known.Link == l })
}

// Connected adds a link, unless it is known.
func (set *Set) Connected(l Link) {
	if set.indexOf(l) < 0 {
		set.links = append(set.links, &link{Link: l})
	}
}

// Uses reports whether a link has any feed.
func (set *Set) Uses(l Link) bool {
	i := set.indexOf(l)
	return i >= 0 && set.links[i].feeds.Len() > 0
}

// IsFragmenting reports whether a response has begun to come by a link, and more fragments of it are to follow.
func (set *Set) IsFragmenting(l Link) bool {
	for _, f := range set.linked {
		if f.fragmenting != nil && f.link.Link == l {
			return true
		}
	}
	return false
}

// Lost removes a link, if it is known. Its feeds wait for their turns at the others.
func (set *Set) Lost(l Link) {
	i := set.indexOf(l)
	if i < 0 {
		return
	}
	lost := set.links[i]
	set.links = slices.Delete(set.links, i, i+1)
	for lost.feeds.Len() > 0 {
		f := lost.feeds.Front().Value.(*feed)
		f.part()
		f.proceed()
	}
}

// Receive takes a frame, whose response it keeps.
func (set *Set) Receive(from Link, data *api.WatchData) {
	i := set.indexOf(from)
	if i < 0 {
		return
	}
	response, err := set.links[i].complete(data)
	if err != nil {
		from.Fail(err)
		return
	}
	next := frame{from: from, stream: data.Stream, response: response, end: data.End.Err()}
	if len(set.pending) == 0 && set.work < sliceWork {
		set.pass(next)
		return
	}
	set.pending = append(set.pending, next)
	set.pendingBytes += next.response.size() + queue.ItemOverhead
	for set.pendingBytes > maxPendingBytes {
		set.passPending()
	}
}

// complete gives a response the events that it repeats. It must see all of the link's frames, in order.
func (l *link) complete(data *api.WatchData) (encodedResponse, error) {
	switch repeated := int64(data.RepeatedBytes); {
	case repeated > int64(len(l.last)):
		return encodedResponse{}, errMalformed
	case repeated > 0:
		return encodedResponse{data.Response, l.last[int64(len(l.last))-repeated:]}, nil
	}
	if l.last = data.Response; len(l.last) > api.WatchWindowBytes {
		l.last = nil
	}
	return encodedResponse{own: data.Response}, nil
}

func (set *Set) passPending() {
	next := queue.TakeFirst(&set.pending)
	set.pendingBytes -= next.response.size() + queue.ItemOverhead
	set.pass(next)
}

func (set *Set) pass(next frame) {
	set.work++
	switch f := set.linked[next.stream]; {
	case f == nil || f.link.Link != next.from:
	case next.end != nil:
		f.ended(next.end)
	default:
		f.receive(next.response)
	}
}

// Step ends a slice: it does what is due, as far as the slice goes, and returns when to call it again.
// Call it after anything else, too.
func (set *Set) Step() (due time.Duration) {
	now := set.host.Now()
	set.judgeLinks(now)
	set.parted.advance(now, set.cutOff())
	for len(set.pending) > 0 && set.work < sliceWork {
		set.passPending()
	}
	for set.work = 0; set.work < sliceWork && set.visits.Due() <= now; set.work++ {
		set.visits.First().visit(now)
	}
	due = set.joinPools(now)
	due = min(due, set.move(now), set.visits.Due())
	set.work = 0
	if len(set.pending) > 0 {
		return now
	}
	return due
}

// EndAll is for when no watch can go on.
func (set *Set) EndAll() {
	for set.visits.Len() > 0 {
		set.visits.First().eachStream(func(s *stream) { s.end(api.ErrNotServing) })
	}
	set.parted.places = nil
}
