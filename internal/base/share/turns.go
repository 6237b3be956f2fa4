package share

// Turns is a queue that serves tenants in turn, and each tenant's clients in turn. One holder's items
// keep their order. It has no limit of its own, and is not safe for concurrent use. The zero value is empty.
type Turns[T any] struct {
	order   fifo[*tenantLine[T]]
	tenants table[Tenant, fifo[*clientLine[T]]]
	clients table[Holder, fifo[T]]
	length  int
}

// A tenant's line is of its clients' lines, and a client's is of items. A line is open only while it has any.
type (
	tenantLine[T any] = row[Tenant, fifo[*clientLine[T]]]
	clientLine[T any] = row[Holder, fifo[T]]
)

// Len returns the number of items.
func (t *Turns[T]) Len() int { return t.length }

// Push adds an item behind the holder's others.
func (t *Turns[T]) Push(h Holder, item T) {
	client, clientIsNew := t.clients.open(h)
	if clientIsNew {
		tenant, tenantIsNew := t.tenants.open(h.Tenant)
		if tenantIsNew {
			t.order.push(tenant)
		}
		tenant.value.push(client)
	}
	client.value.push(item)
	t.length++
}

// Pop removes the item whose turn it is. The queue must not be empty.
func (t *Turns[T]) Pop() T {
	tenant := t.order.pop()
	client := tenant.value.pop()
	item := client.value.pop()
	t.length--
	if client.value.len() > 0 {
		tenant.value.push(client)
	} else {
		t.clients.close(client)
	}
	if tenant.value.len() > 0 {
		t.order.push(tenant)
	} else {
		t.tenants.close(tenant)
	}
	return item
}

// PopAdmitted is Pop, but passes over the holders that admits rejects, as a ledger would. They keep their items.
func (t *Turns[T]) PopAdmitted(admits func(Holder) bool) (item T, ok bool) {
	for range t.order.len() {
		tenant := t.order.peek()
		if admits(Holder{Tenant: tenant.key, Client: noClient}) {
			clients := &tenant.value
			for range clients.len() {
				if admits(clients.peek().key) {
					return t.Pop(), true
				}
				clients.push(clients.pop())
			}
		}
		t.order.push(t.order.pop())
	}
	return item, false
}

// noClient holds nothing, so it is admitted if any of its tenant's clients can be.
const noClient = 1<<64 - 1

// Peek returns what Pop would.
func (t *Turns[T]) Peek() T { return t.order.peek().value.peek().value.peek() }

// DeleteFunc removes the items for which unwanted returns true. That must not use the queue.
func (t *Turns[T]) DeleteFunc(unwanted func(T) bool) {
	t.order.deleteFunc(func(tenant *tenantLine[T]) bool {
		tenant.value.deleteFunc(func(client *clientLine[T]) bool {
			t.length -= client.value.deleteFunc(unwanted)
			if client.value.len() == 0 {
				t.clients.close(client)
			}
			return !client.isOpen
		})
		if tenant.value.len() == 0 {
			t.tenants.close(tenant)
		}
		return !tenant.isOpen
	})
}
