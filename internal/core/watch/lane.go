package watch

import (
	"container/list"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// maxLanes bounds how often each change is looked up. Further tenants share lanes.
	maxLanes = 8
	// deliveryFactor is how much more of a pump is for up-to-date watchers than for lagging ones.
	deliveryFactor = 2
	// maxRoundMatches bounds the lists of one round. Past it, groups are left to read the history.
	maxRoundMatches = 1 << 18
	// maxIdleChanges is the largest list that is kept for reuse.
	maxIdleChanges = 16
)

// A tenant is a share.Tenant that has streams.
type tenant struct {
	lane        *lane
	connections map[uint64]*connection
}

// A lane delivers changes to the watchers of one tenant, at its own pace. It has an equal part of each
// pump, so a tenant whose watchers need more than that falls behind alone.
type lane struct {
	hub     *Hub
	tenants int

	// Up-to-date watchers have had all changes before position, which end at revision.
	current     index
	position    uint64
	revision    int64
	round       round
	largeGroups largeGroups
	demoting    bool // the last pump left watchers that must lag before the lane can move

	delivered service.Frontier // revision, as of the last pump, for the watchers' places

	lagging   list.List // of *Stream with lagging watchers, in turn; a full one drops out until Resume
	unread    list.List // of *Stream that is charged for a response, the oldest first
	starved   starvation
	encodings map[encodingKey]*encoding
	awaiting  *btree.BTreeG[*Stream] // those whose progress requests wait for a revision

	payloads   map[selection]*payload // those that it is charged for
	fresh      map[selection]*payload // those encoded in this pump, which costs no memory that their sinks would not
	eventBytes int
}

// A round takes a lane through some whole revisions. It first finds the groups that they concern, and
// then sends each its events. It can stop anywhere, and keeps only positions until the next pump.
// While large groups wait (largegroups.go) it is not over: between pumps it is idle, and then it takes in further revisions.
type round struct {
	phase    phase
	end      uint64 // the position after the changes matched so far
	revision int64  // of the last of them
	matches  int
	enough   bool // it takes no further revision
	touched  []*group

	served  int // groups
	left    int // watchers of the next group, or -1 if that has not begun
	encoded [viewCount]*batch
}

type phase uint8

const (
	idle phase = iota
	matching
	sending
)

// join gives a stream its tenant and lane, if it has none yet.
func (h *Hub) join(st *Stream) {
	if st.tenant != nil {
		return
	}
	p := h.tenants[st.holder.Tenant]
	if p == nil {
		p = &tenant{lane: h.chooseLane(), connections: map[uint64]*connection{}}
		p.lane.tenants++
		h.tenants[st.holder.Tenant] = p
	}
	c := p.connections[st.holder.Client]
	if c == nil {
		c = new(connection)
		p.connections[st.holder.Client] = c
	}
	c.streams++
	st.tenant, st.lane, st.connection = p, p.lane, c
}

func (h *Hub) chooseLane() *lane {
	if len(h.lanes) == maxLanes {
		return slices.MinFunc(h.lanes, func(a, b *lane) int { return a.tenants - b.tenants })
	}
	l := &lane{
		hub: h, current: index{keys: map[string]*group{}, seed: maphash.MakeSeed()}, awaiting: newAwaiting(),
		encodings: map[encodingKey]*encoding{}, payloads: map[selection]*payload{}, fresh: map[selection]*payload{},
		position: h.store.Head(), revision: h.store.Revision(),
	}
	h.lanes = append(h.lanes, l)
	return l
}

// leave undoes join, for a stream that has no watchers left.
func (h *Hub) leave(st *Stream) {
	p, l := st.tenant, st.lane
	if p == nil {
		return
	}
	unlist(&l.lagging, &st.inLagging)
	l.starved.remove(st)
	if st.connection.streams--; st.connection.streams == 0 {
		delete(p.connections, st.holder.Client)
	}
	st.tenant, st.lane, st.connection = nil, nil, nil
	if len(p.connections) > 0 {
		return
	}
	delete(h.tenants, st.holder.Tenant)
	l.tenants--
	if l.tenants == 0 {
		h.lanes = slices.DeleteFunc(h.lanes, func(other *lane) bool { return other == l })
	}
}

// matched returns how far the changes have been given to up-to-date watchers, or noted in their groups.
func (l *lane) matched() (position uint64, revision int64) {
	if l.round.phase == idle && len(l.largeGroups.waiting) > 0 {
		return l.round.end, l.round.revision
	}
	return l.position, l.revision
}

// canDeliver reports whether there is work for a round now.
func (l *lane) canDeliver() bool {
	position, _ := l.matched()
	return position < l.hub.store.Head() || l.largeGroupsDueAt() <= l.hub.now
}

// busy reports whether the lane could use a pump now.
func (l *lane) busy() bool { return l.canDeliver() || l.lagging.Len() > 0 || l.canFeed() }

func (l *lane) pump(budget int) {
	defer clear(l.fresh)
	s := l.hub.store
	l.demoting = false
	switch {
	case !l.canDeliver():
	case l.current.empty() || l.position < s.Tidied():
		l.skipAhead(budget)
	default:
		l.deliver(deliveryFactor * budget)
	}
	if l.round.phase != idle {
		return // a watcher that caught up now would miss what the round has matched already
	}
	if l.demoting {
		return // or they would catch up with the lane, which has not moved, and be demoted again
	}
	for budget > 0 && l.canFeed() {
		l.feed()
		budget--
	}
	for budget > 0 && l.lagging.Len() > 0 {
		st := l.lagging.Front().Value.(*Stream)
		l.lagging.MoveToBack(st.inLagging)
		budget -= l.takeTurn(st, min(budget, turnRecords))
	}
}

// skipAhead is for a lane that nobody depends on, or that has fallen so far behind that the store no
// longer has its changes. Each watcher must then find out for itself whether it missed anything.
func (l *lane) skipAhead(budget int) {
	watchers, all := l.current.someWatchers(everything, budget)
	for _, w := range watchers {
		l.demote(w)
	}
	l.round, l.largeGroups.waiting = round{}, nil
	l.demoting = !all
	if all {
		l.position, l.revision = l.hub.store.Head(), l.hub.store.Revision()
	}
}

// deliver works on the present round, or begins one.
func (l *lane) deliver(budget int) {
	r := &l.round
	switch {
	case r.phase != idle:
	case len(l.largeGroups.waiting) > 0: // The round goes on from where it left them.
		r.phase, r.touched, r.served = matching, r.touched[:0], 0
	case l.passUnwritten(budget):
		return
	default:
		*r = round{phase: matching, end: l.position, revision: l.revision, touched: r.touched[:0], left: -1}
	}
	if r.phase == matching {
		budget = l.match(budget)
	}
	if r.phase != sending {
		return
	}
	for r.served < len(r.touched) && budget > 0 {
		budget = l.serve(r.touched[r.served], budget)
	}
	if r.served == len(r.touched) {
		clear(r.touched)
		r.phase = idle
		if len(l.largeGroups.waiting) == 0 {
			l.position, l.revision = r.end, r.revision
		}
	}
}

// match notes which groups the next changes concern, and returns what is left of the budget.
func (l *lane) match(budget int) (left int) {
	h, r := l.hub, &l.round
	const lookupsPerRecord = 4 // a lookup is much cheaper than an event
	lookups := lookupsPerRecord * budget
	deletion, unwritten := h.store.UnwrittenAfter(l.revision)
	for c := range h.store.Changes(r.end) {
		if unwritten && c.Revision() >= deletion.Revision {
			break
		}
		if c.Revision() != r.revision && (r.enough || lookups <= 0) {
			break
		}
		if lookups <= 0 {
			r.enough = true
			return 0
		}
		r.end, r.revision = c.Position()+1, c.Revision()
		h.matched = l.current.match(c.Key(), h.matched[:0])
		lookups -= 1 + len(h.matched)
		if len(h.matched) == 0 {
			continue
		}
		size := c.EventSize(false)
		for _, g := range h.matched {
			r.add(g, c, size)
		}
	}
	r.phase = sending
	r.touched = l.choose(r.touched)
	return max(lookups/lookupsPerRecord, 1)
}

func (r *round) add(g *group, c store.Change, size int) {
	if g.bytes == 0 {
		r.touched = append(r.touched, g)
		g.first = c.Revision()
	}
	g.bytes += size
	g.oversized = g.oversized || len(g.changes) == stepChanges || r.matches == maxRoundMatches
	if !g.oversized {
		g.changes = append(g.changes, c.Position())
		r.matches++
	}
	// Half of a batch leaves room for previous values.
	r.enough = r.enough || g.bytes >= batchBytes/2 || len(g.changes) >= stepChanges/2
}

// serve sends a group's watchers their events, and returns what is left of the budget. It goes
// backwards, since removing a watcher moves the last one into its place.
func (l *lane) serve(g *group, budget int) (left int) {
	r := &l.round
	if r.left < 0 || r.left > len(g.watchers) {
		r.left = len(g.watchers)
	}
	for ; r.left > 0 && budget > 0; r.left-- {
		budget -= 1 + l.serveWatcher(g, g.watchers[r.left-1])
	}
	if r.left == 0 {
		r.served++
		r.left, r.encoded = -1, [viewCount]*batch{}
		g.changes, g.bytes, g.oversized = g.changes[:0], 0, false
		if cap(g.changes) > maxIdleChanges {
			g.changes = nil
		}
	}
	return budget
}

// serveWatcher sends one response, or else leaves the watcher to read the history. It returns the cost.
func (l *lane) serveWatcher(g *group, w *watcher) (cost int) {
	h, r := l.hub, &l.round
	if w.next > r.revision {
		return 0
	}
	if w.stream.full {
		l.demote(w)
		return turnCost
	}
	shares := w.next <= g.first // or else it starts within the round
	b := r.encoded[w.view]
	if !g.oversized && !w.stream.blocked() && (b == nil || !shares) {
		b, cost = l.encodeFor(g, w)
		if shares {
			r.encoded[w.view] = b
			g.oversized = b == nil
		}
	}
	if b == nil || g.oversized || w.stream.blocked() {
		l.demote(w)
		h.moveHold(w, l.position)
		return cost + turnCost
	}
	w.send(b, false)
	w.next = r.revision + 1
	return cost
}

// encodeFor returns all of a watcher's events in this round, or nil if they are too large for that.
func (l *lane) encodeFor(g *group, w *watcher) (_ *batch, cost int) {
	h := l.hub
	changes := h.changes[:0]
	for _, position := range g.changes {
		changes = append(changes, h.store.ChangeAt(position))
	}
	h.changes = changes
	cost = len(changes)
	changes = changes[sort.Search(len(changes), func(i int) bool { return changes[i].Revision() >= w.next }):]
	if len(changes) == 0 {
		return &batch{payload: new(payload)}, cost
	}
	size := 0
	for _, c := range changes {
		if w.view.admits(c) {
			size += c.EventSize(w.view&prevKV != 0)
		}
	}
	if size > w.stream.stepLimit() {
		return nil, cost
	}
	return l.encodeBatch(changes, w.view, 0, size), cost + size/bytesPerRecord
}
