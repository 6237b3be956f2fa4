// Package writerate holds ordinary writes to the rate at which a quorum's checkpoints end in time.
//
// A write waits at its frontend until it has been paid for. The rate is divided equally among the tenants that have
// writes waiting, and each tenant's part among its senders, as in generalized processor sharing. So a write waits in
// proportion to its own size, and never behind another sender's.
//
// For example, at 10 MB a second, one client has 16 puts of 500 KB waiting. One of them goes every 50 ms. Another client's
// put of 100 bytes has half of the rate while it waits, and goes after 20 µs.
//
// A command can add far more to the history than it logs, as a put with ignore_value does. That is known only once it has
// run. Its sender then pays the difference. So that thousands cannot pass for small together, each write that it has waiting pays
// something in advance, until one proves ordinary. What was not needed is given back.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package writerate

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// An amount is the bytes that each member of a group has been given. It is that group's virtual time, and so orders a
// queue.Schedule. A byte is many units, so that it can be divided among thousands.
type amount = time.Duration

func amountOf(bytes int) amount { return amount(bytes) * time.Microsecond }

// A Sender is one client's writes of one kind. Those that add nothing are apart, so that a client's deletes do not wait for its puts.
type Sender struct {
	share.Holder
	Adds bool
}

// A Queue holds writes of type T until they have been paid for. It has no limit of its own, so they must be counted
// against one elsewhere. The zero value has no rate, and lets all writes pass.
type Queue[T any] struct {
	rate   float64 // in bytes a second, or zero
	credit amount  // earned, and not yet given to anyone
	at     time.Duration

	given   amount // to each tenant
	order   queue.Schedule[*tenant[T]]
	tenants map[share.Tenant]*tenant[T]
	lines   map[Sender]*line[T]
}

type tenant[T any] struct {
	slot  queue.Slot
	given amount // to each of its lines
	asOf  amount // the queue's given, when that was brought up to date
	order queue.Schedule[*line[T]]
}

// A line is open while its sender has writes waiting, or owes for one that has run.
type line[T any] struct {
	slot    queue.Slot
	sender  Sender
	tenant  *tenant[T]
	paidAt  amount // the tenant's given, at which the debt and the first write will have been paid for
	writes  []write[T]
	inDebt  bool
	advance int // that each of its writes pays
}

type write[T any] struct {
	item    T
	bytes   int
	advance int // paid for hidden bytes; it is set once the write is first in its line
}

// SetRate must come before the other calls of each step. Zero means that there is no limit. While nobody waits, up to so
// many bytes are saved for a burst.
func (q *Queue[T]) SetRate(bytesASecond float64, burstBytes int, now time.Duration) {
	q.credit += amountOf(1) * amount(q.rate*min(now-q.at, time.Second).Seconds()) // A long pause earns no flood.
	if q.order.Len() == 0 {
		q.credit, q.given = min(q.credit, amountOf(burstBytes)), 0
	}
	if q.rate == 0 {
		q.credit = amountOf(burstBytes)
	}
	q.rate, q.at = bytesASecond, now
}

// Pass pays for so many bytes at once, if it can. Otherwise they must go to Push or Charge.
func (q *Queue[T]) Pass(bytes int) bool {
	if q.rate == 0 {
		return true
	}
	if q.order.Len() > 0 || q.credit < amountOf(bytes) {
		return false
	}
	q.credit -= amountOf(bytes)
	return true
}

// Push adds a write behind its sender's others.
func (q *Queue[T]) Push(s Sender, item T, bytes int) {
	l := q.open(s)
	if l.writes = append(l.writes, write[T]{item: item, bytes: bytes}); len(l.writes) == 1 {
		l.billFirst()
	}
	q.place(l)
}

// Charge is told that a write has added so many hidden bytes to the history, which may be none, and what Pop said was paid in advance.
// The sender's waiting writes will each pay nextAdvance.
func (q *Queue[T]) Charge(s Sender, hidden, advance, nextAdvance int) {
	owed := hidden - advance
	if q.lines[s] == nil && (owed <= 0 || q.Pass(owed)) {
		return
	}
	l := q.open(s)
	l.paidAt += amountOf(owed)
	l.advance, l.inDebt = nextAdvance, l.inDebt || owed > 0
	q.place(l)
}

// Idle reports whether nobody waits or owes.
func (q *Queue[T]) Idle() bool { return q.order.Len() == 0 }

// InDebt reports whether a sender has yet to pay for a write that has run.
func (q *Queue[T]) InDebt(s Sender) bool {
	l := q.lines[s]
	return l != nil && l.inDebt
}

// Pop removes a write that has been paid for, if there is one.
func (q *Queue[T]) Pop() (item T, advance int, ok bool) {
	for q.order.Len() > 0 && !ok {
		if needed := q.needed(); q.rate > 0 && q.credit < needed {
			tenants := amount(q.order.Len())
			q.given += q.credit / tenants
			q.credit %= tenants
			break
		} else if q.rate > 0 {
			q.credit -= needed
		}
		q.given = max(q.given, q.order.Due())
		l := q.open(q.order.First().order.First().sender)
		l.inDebt = false
		if ok = len(l.writes) > 0; ok {
			item, advance = l.writes[0].item, l.writes[0].advance
			l.writes[0], l.writes = write[T]{}, l.writes[1:]
		}
		if len(l.writes) > 0 {
			l.billFirst()
		}
		q.place(l)
	}
	return item, advance, ok
}

// Due returns when to call Pop again, after it has found nothing. It reports whether there is any need to.
func (q *Queue[T]) Due() (at time.Duration, waiting bool) {
	if q.order.Len() == 0 {
		return 0, false
	}
	bytes := (q.needed()-q.credit)/amountOf(1) + 2 // SetRate rounds down.
	return q.at + time.Duration(float64(bytes)/q.rate*float64(time.Second)), true
}

// needed is the credit with which the next line would be paid up.
func (q *Queue[T]) needed() amount { return max(q.order.Due()-q.given, 0) * amount(q.order.Len()) }

// DeleteFunc removes the writes for which unwanted returns true. What has been paid for a line's first goes to its next.
func (q *Queue[T]) DeleteFunc(unwanted func(T) bool) {
	var lines []*line[T]
	for t := range q.order.All() {
		lines = slices.AppendSeq(lines, t.order.All())
	}
	for _, l := range lines {
		billed := l.firstBytes()
		l.writes = slices.DeleteFunc(l.writes, func(w write[T]) bool { return unwanted(w.item) })
		if len(l.writes) > 0 {
			l.writes[0].advance = l.advance
		}
		q.open(l.sender).paidAt += amountOf(l.firstBytes() - billed)
		q.place(l)
	}
}

func (l *line[T]) billFirst() {
	l.writes[0].advance = l.advance
	l.paidAt += amountOf(l.firstBytes())
}

func (l *line[T]) firstBytes() int {
	if len(l.writes) == 0 {
		return 0
	}
	return l.writes[0].bytes + l.writes[0].advance
}

// open returns a sender's line, with its tenant brought up to date. After a change to the line, place must follow.
func (q *Queue[T]) open(s Sender) *line[T] {
	if q.lines == nil {
		q.tenants, q.lines = map[share.Tenant]*tenant[T]{}, map[Sender]*line[T]{}
	}
	t := q.tenants[s.Tenant]
	if t == nil {
		t = &tenant[T]{asOf: q.given}
		q.tenants[s.Tenant] = t
	}
	t.given += (q.given - t.asOf) / amount(max(t.order.Len(), 1))
	t.asOf = q.given
	if q.lines[s] == nil {
		q.lines[s] = &line[T]{sender: s, tenant: t, paidAt: t.given}
	}
	return q.lines[s]
}

// place schedules a line and its tenant, or closes them.
func (q *Queue[T]) place(l *line[T]) {
	t := l.tenant
	if len(l.writes) > 0 || l.inDebt {
		t.order.Set(&l.slot, l, l.paidAt)
	} else {
		t.order.Delete(&l.slot)
		delete(q.lines, l.sender)
	}
	if lines := t.order.Len(); lines > 0 {
		q.order.Set(&t.slot, t, q.given+max(t.order.Due()-t.given, 0)*amount(lines))
	} else {
		q.order.Delete(&t.slot)
		delete(q.tenants, l.sender.Tenant)
	}
}
