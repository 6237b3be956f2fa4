package share

import "sync"

const (
	// multiple is how many times what is still free a holder may have.
	multiple = 8
	// One part in reservedPart of a limit is only for those who hold at most one part in smallPart.
	// Without that, a few greedy holders who come one after another and never give anything back
	// would leave nothing.
	reservedPart = 16
	smallPart    = 1024
	// Strangers together may have one part in strangersPart.
	strangersPart = 16
)

// A Ledger divides one limit, of bytes or of things, by dynamic thresholds (Choudhury and Hahne, 1998):
// a tenant may take more only while it holds less than a multiple of what is still free. So a tenant
// that is alone can have five sixths of the limit, tenants that compete end up with equal shares, and
// there is always room for one that holds little. The same rule divides what a tenant may have
// among its clients.
//
// The total stays below the limit plus one item, apart from what is forced. A Ledger is not safe for
// concurrent use; a Limit is.
type Ledger struct {
	limit, total int64
	tenants      table[Tenant, tenantBalance] // open while any of its clients is
	clients      table[Holder, clientBalance] // open while it holds anything, so the limit bounds the tables too
}

type tenantBalance struct {
	held    int64
	clients int
}

type clientBalance struct {
	held   int64
	tenant *row[Tenant, tenantBalance]
}

// A Claim is something that a holder has taken from a Ledger. Giving it back needs no look-up.
type Claim struct {
	client *row[Holder, clientBalance]
	amount int64
}

// Amount returns how much was taken.
func (c Claim) Amount() int64 { return c.amount }

// NewLedger returns a ledger in which nobody holds anything.
func NewLedger(limit int64) *Ledger { return &Ledger{limit: limit} }

// Admits reports whether h may take n more.
func (l *Ledger) Admits(h Holder, n int64) bool {
	if h.Tenant != Unauthenticated && l.total+n <= l.limit/2 {
		return true // No threshold is this low, and the usual case needs no look-up.
	}
	held, free := l.tenants.find(h.Tenant).held, l.limit-l.total
	if n <= free && isSmall(held+n, l.limit) {
		return true
	}
	room := roomFor(held, free, l.limit)
	if h.Tenant == Unauthenticated {
		room = min(room, l.limit/strangersPart-held)
	}
	own := l.clients.find(h).held
	return room > 0 && (roomFor(own, room, held+room) > 0 || n <= room && isSmall(own+n, held+room))
}

// Room returns how much more h may take without passing its share. Admits lets the last item pass it.
func (l *Ledger) Room(h Holder) int64 {
	held, own, free := l.tenants.find(h.Tenant).held, l.clients.find(h).held, l.limit-l.total
	tenant := roomFor(held, free, l.limit)
	if h.Tenant == Unauthenticated {
		tenant = min(tenant, l.limit/strangersPart-held)
	}
	return max(0,
		min(free, l.limit/smallPart-held),
		min(tenant, roomFor(own, tenant, held+tenant)),
		min(tenant, (held+tenant)/smallPart-own))
}

// TakeUpTo counts as much of n against h as there is Room for, and returns that. It is for items so large
// that one could leave nothing for anybody else. The caller must bound the rest.
func (l *Ledger) TakeUpTo(h Holder, n int64) int64 {
	if h.Tenant == Unauthenticated || l.total+n > l.limit/2 {
		n = min(n, l.Room(h))
	}
	l.Force(h, n)
	return n
}

// OverShare reports whether the total is over a lower limit than the ledger's own, and h is among
// the causes: its tenant holds more than an equal part of that limit, and so does h.
func (l *Ledger) OverShare(h Holder, limit int64) bool {
	return l.total > limit &&
		l.tenants.find(h.Tenant).held > limit/int64(max(l.tenants.opened, 1)) &&
		l.clients.find(h).held > limit/int64(max(l.clients.opened, 1))
}

// roomFor returns how much more a holder could take before it reached its threshold.
func roomFor(held, free, limit int64) int64 {
	return (multiple*(free-limit/reservedPart) - held + multiple) / (multiple + 1)
}

func isSmall(held, limit int64) bool { return held <= max(limit/smallPart, 1) }

// Take counts n against h if that is admitted, and reports whether it was.
func (l *Ledger) Take(h Holder, n int64) bool {
	if !l.Admits(h, n) {
		return false
	}
	l.Force(h, n)
	return true
}

// Force counts n against h whatever it holds, for what cannot be refused any more.
func (l *Ledger) Force(h Holder, n int64) { l.add(l.open(h), n) }

// Release gives back n that h has taken.
func (l *Ledger) Release(h Holder, n int64) { l.Force(h, -n) }

// Claim is Take for a positive amount that is to be given back whole, by one call of Return.
func (l *Ledger) Claim(h Holder, n int64) (c Claim, admitted bool) {
	if !l.Admits(h, n) {
		return Claim{}, false
	}
	c = Claim{client: l.open(h), amount: n}
	l.add(c.client, n)
	return c, true
}

// Return gives back what was claimed.
func (l *Ledger) Return(c Claim) { l.add(c.client, -c.amount) }

func (l *Ledger) open(h Holder) *row[Holder, clientBalance] {
	client, isNew := l.clients.open(h)
	if isNew {
		tenant, _ := l.tenants.open(h.Tenant)
		tenant.value.clients++
		client.value.tenant = tenant
	}
	return client
}

func (l *Ledger) add(client *row[Holder, clientBalance], n int64) {
	tenant := client.value.tenant
	l.total += n
	tenant.value.held += n
	client.value.held += n
	if client.value.held != 0 {
		return
	}
	l.clients.close(client)
	tenant.value.clients--
	if tenant.value.clients == 0 {
		l.tenants.close(tenant)
	}
}

// Total returns what all tenants hold together.
func (l *Ledger) Total() int64 { return l.total }

// Clients returns how many hold anything.
func (l *Ledger) Clients() int { return l.clients.opened }

// Capacity returns the limit.
func (l *Ledger) Capacity() int64 { return l.limit }

// A Limit is a Ledger that is safe for concurrent use. No method blocks for longer than a look-up.
type Limit struct {
	mu     sync.Mutex
	ledger *Ledger
}

// NewLimit returns a limit of which nobody holds anything.
func NewLimit(limit int64) *Limit { return &Limit{ledger: NewLedger(limit)} }

// Admits is Ledger.Admits.
func (l *Limit) Admits(h Holder, n int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Admits(h, n)
}

// Take is Ledger.Take.
func (l *Limit) Take(h Holder, n int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Take(h, n)
}

// Room is Ledger.Room.
func (l *Limit) Room(h Holder) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Room(h)
}

// TakeUpTo is Ledger.TakeUpTo.
func (l *Limit) TakeUpTo(h Holder, n int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.TakeUpTo(h, n)
}

// TakeLeaving is Take, but only if h would then still be admitted with spare more.
func (l *Limit) TakeLeaving(h Holder, n, spare int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.Force(h, n+spare)
	admitted := l.ledger.Admits(h, 1)
	if l.ledger.Release(h, spare); !admitted {
		l.ledger.Release(h, n)
	}
	return admitted
}

// TakeFirst is for an item so large that shares leave no room for it. One who holds next to nothing may take it all the same, if
// the total then stays within a ceiling: one for a client that holds so little, and a higher one if its whole tenant does.
func (l *Limit) TakeFirst(h Holder, n, clientsCeiling, partysCeiling int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	total, little := l.ledger.total+n, n/multiple
	forClient := l.ledger.clients.find(h).held <= little && total <= clientsCeiling
	forTenant := l.ledger.tenants.find(h.Tenant).held <= little && total <= partysCeiling
	admitted := h.Tenant != Unauthenticated && (forClient || forTenant)
	if admitted {
		l.ledger.Force(h, n)
	}
	return admitted
}

// Held returns what h's tenant holds, and h itself.
func (l *Limit) Held(h Holder) (tenant, client int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.tenants.find(h.Tenant).held, l.ledger.clients.find(h).held
}

// Force is Ledger.Force.
func (l *Limit) Force(h Holder, n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.Force(h, n)
}

// Release is Ledger.Release.
func (l *Limit) Release(h Holder, n int64) { l.Force(h, -n) }

// Total is Ledger.Total.
func (l *Limit) Total() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Total()
}

// Capacity is Ledger.Capacity.
func (l *Limit) Capacity() int64 { return l.ledger.Capacity() }
