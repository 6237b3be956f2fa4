package share

import "slices"

// Turns is a queue that serves parties in turn, and each party's clients in turn. One holder's items
// keep their order. It has no limit of its own, and is not safe for concurrent use. The zero value is empty.
type Turns[T any] struct {
	order   fifo[*partyLine[T]]
	parties map[Party]*partyLine[T]
	clients map[Holder]*clientLine[T]
	length  int
}

// A line exists only while it has items.
type partyLine[T any] struct {
	party Party
	order fifo[*clientLine[T]]
}

type clientLine[T any] struct {
	holder Holder
	items  fifo[T]
}

// Len returns the number of items.
func (t *Turns[T]) Len() int { return t.length }

// Push adds an item behind the holder's others.
func (t *Turns[T]) Push(h Holder, item T) {
	if t.clients == nil {
		t.parties, t.clients = map[Party]*partyLine[T]{}, map[Holder]*clientLine[T]{}
	}
	client := t.clients[h]
	if client == nil {
		party := t.parties[h.Party]
		if party == nil {
			party = &partyLine[T]{party: h.Party}
			t.parties[h.Party] = party
			t.order.push(party)
		}
		client = &clientLine[T]{holder: h}
		t.clients[h] = client
		party.order.push(client)
	}
	client.items.push(item)
	t.length++
}

// Pop removes the item whose turn it is. The queue must not be empty.
func (t *Turns[T]) Pop() T {
	party := t.order.pop()
	client := party.order.pop()
	item := client.items.pop()
	t.length--
	if client.items.len() > 0 {
		party.order.push(client)
	} else {
		delete(t.clients, client.holder)
	}
	if party.order.len() > 0 {
		t.order.push(party)
	} else {
		delete(t.parties, party.party)
	}
	return item
}

// PopAdmitted is Pop, but passes over the holders that admits rejects, as a ledger would. They keep their items.
func (t *Turns[T]) PopAdmitted(admits func(Holder) bool) (item T, ok bool) {
	for range t.order.len() {
		party := t.order.peek()
		if admits(Holder{Party: party.party, Client: noClient}) {
			for range party.order.len() {
				if admits(party.order.peek().holder) {
					return t.Pop(), true
				}
				party.order.push(party.order.pop())
			}
		}
		t.order.push(t.order.pop())
	}
	return item, false
}

// noClient holds nothing, so it is admitted if any of its party's clients can be.
const noClient = 1<<64 - 1

// Peek returns what Pop would.
func (t *Turns[T]) Peek() T { return t.order.peek().order.peek().items.peek() }

// DeleteFunc removes the items for which unwanted returns true. That must not use the queue.
func (t *Turns[T]) DeleteFunc(unwanted func(T) bool) {
	t.order.deleteFunc(func(party *partyLine[T]) bool {
		party.order.deleteFunc(func(client *clientLine[T]) bool {
			t.length -= client.items.deleteFunc(unwanted)
			if client.items.len() == 0 {
				delete(t.clients, client.holder)
			}
			return client.items.len() == 0
		})
		if party.order.len() == 0 {
			delete(t.parties, party.party)
		}
		return party.order.len() == 0
	})
}

// A fifo keeps its first item apart, since most never have a second and then need no array.
type fifo[T any] struct {
	first    T
	hasFirst bool
	rest     []T
}

func (f *fifo[T]) len() int {
	if f.hasFirst {
		return len(f.rest) + 1
	}
	return len(f.rest)
}

func (f *fifo[T]) push(item T) {
	if f.len() == 0 {
		f.first, f.hasFirst = item, true
	} else {
		f.rest = append(f.rest, item)
	}
}

func (f *fifo[T]) peek() T {
	if f.hasFirst {
		return f.first
	}
	return f.rest[0]
}

func (f *fifo[T]) pop() (item T) {
	var zero T
	if f.hasFirst {
		item, f.first, f.hasFirst = f.first, zero, false
		return item
	}
	item, f.rest[0] = f.rest[0], zero
	f.rest = f.rest[1:]
	return item
}

func (f *fifo[T]) deleteFunc(unwanted func(T) bool) (deleted int) {
	before := f.len()
	if f.hasFirst && unwanted(f.first) {
		f.pop()
	}
	f.rest = slices.DeleteFunc(f.rest, unwanted)
	return before - f.len()
}
