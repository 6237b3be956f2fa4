package quota

import (
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// Keys visits the keys that exist, in order from the given one, until visit returns false. Bytes counts a key's name and value.
type Keys func(from []byte, visit func(key []byte, bytes int64) bool)

// Users has the quotas of users, by name. It is replaced and never modified, so any goroutine may keep it.
type Users map[string]Quota

// A Table holds one store's quotas. It belongs to the store's goroutine.
type Table struct {
	keys     Keys
	prefixes []*prefix // in order
	users    Users

	counting int    // how many prefixes have a count under way
	total    Usage  // the sum of their used
	hash     uint64 // of the quotas themselves
	lastUsed *prefix
}

// A prefix is one quota on keys, and its usage.
type prefix struct {
	Quota
	// used follows every change. It is too high after a deletion in bulk, and too low for a new quota, until a count replaces it.
	used  Usage
	count *count
}

// NewTable returns a table with no quotas.
func NewTable(keys Keys) Table { return Table{keys: keys} }

// Hash summarises the table in constant time. It is 0 while there are no quotas.
func (t *Table) Hash() uint64 {
	if t.hash == 0 {
		return 0
	}
	return splitmix.Hash(t.hash, uint64(t.total.Bytes), uint64(t.total.Keys), uint64(t.counting))
}

// HasPrefixes reports whether any key can be under a quota.
func (t *Table) HasPrefixes() bool { return len(t.prefixes) > 0 }

// Users returns the quotas of users.
func (t *Table) Users() Users { return t.users }

// Set adds a quota from Parse, or replaces all the limits of the one with its prefix or user.
func (t *Table) Set(q Quota) error {
	if q.User != "" {
		return t.setUser(q)
	}
	i, found := t.search(q.Prefix)
	if found {
		t.hash += q.hash() - t.prefixes[i].hash()
		t.prefixes[i].Quota = q
		return nil
	}
	for _, other := range t.prefixes[max(i-1, 0):min(i+1, len(t.prefixes))] {
		if strings.HasPrefix(q.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, q.Prefix) {
			return status.Errorf(codes.FailedPrecondition, "steadyhand: %s overlaps %s, which has a quota", q.Subject(), other.Subject())
		}
	}
	if len(t.prefixes) >= MaxQuotas {
		return errTooMany("prefixes")
	}
	t.insert(i, &prefix{Quota: q, count: &count{next: q.Prefix}})
	return nil
}

func (t *Table) insert(i int, p *prefix) {
	t.prefixes = slices.Insert(t.prefixes, i, p)
	t.hash += p.hash()
	t.total = t.total.Plus(p.used)
	if p.count != nil {
		t.counting++
	}
}

func (t *Table) setUser(q Quota) error {
	old, found := t.users[q.User]
	if !found && len(t.users) >= MaxQuotas {
		return errTooMany("users")
	}
	if found {
		t.hash -= old.hash()
	}
	users := make(Users, len(t.users)+1)
	maps.Copy(users, t.users)
	users[q.User] = q
	t.users = users
	t.hash += q.hash()
	return nil
}

func errTooMany(what string) error {
	return status.Errorf(codes.FailedPrecondition, "steadyhand: at most %d %s can have quotas: remove one first", MaxQuotas, what)
}

// Remove deletes the quota with the prefix or the user of q.
func (t *Table) Remove(q Quota) error {
	if old, found := t.users[q.User]; found {
		t.users = maps.Clone(t.users)
		delete(t.users, q.User)
		t.hash -= old.hash()
		return nil
	}
	i, found := t.search(q.Prefix)
	if !found {
		return status.Errorf(codes.NotFound, "steadyhand: %s has no quota", q.Subject())
	}
	p := t.prefixes[i]
	t.prefixes, t.lastUsed = slices.Delete(t.prefixes, i, i+1), nil
	t.hash -= p.hash()
	t.total = t.total.Minus(p.used)
	if p.count != nil {
		t.counting--
	}
	return nil
}

func (t *Table) search(name string) (i int, found bool) {
	return slices.BinarySearchFunc(t.prefixes, name, func(p *prefix, name string) int { return strings.Compare(p.Prefix, name) })
}

// covering returns the quota that a key counts against, or nil. A put asks twice, so the last answer is tried first.
func (t *Table) covering(key []byte) *prefix {
	if t.lastUsed != nil && t.lastUsed.covers(key) {
		return t.lastUsed
	}
	low, high := 0, len(t.prefixes) // Comparing with string(key) in place makes no copy, as a call to search would.
	for low < high {
		if middle := (low + high) / 2; t.prefixes[middle].Prefix <= string(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == 0 || !t.prefixes[low-1].covers(key) {
		return nil
	}
	t.lastUsed = t.prefixes[low-1]
	return t.lastUsed
}

func (p *prefix) covers(key []byte) bool {
	return len(key) >= len(p.Prefix) && string(key[:len(p.Prefix)]) == p.Prefix
}

// Standings lists the prefixes' quotas in order, and then the users'. LeasesOf counts a user's leases.
func (t *Table) Standings(leasesOf func(user string) int64) []Standing {
	all := make([]Standing, 0, len(t.prefixes)+len(t.users))
	for _, p := range t.prefixes {
		all = append(all, Standing{Quota: p.Quota, Used: p.usage(), Counting: p.count != nil})
	}
	for _, name := range slices.Sorted(maps.Keys(t.users)) {
		all = append(all, Standing{Quota: t.users[name], UsedLeases: leasesOf(name)})
	}
	return all
}

func (q Quota) hash() uint64 { return xxhash.Sum64(q.append(nil)) }

func (q Quota) append(b []byte) []byte {
	b = codec.AppendBlob(codec.AppendBlob(b, []byte(q.Prefix)), []byte(q.User))
	return codec.AppendNumbers(b, q.Limit.Bytes, q.Limit.Keys, q.Rate, q.Leases, bit(q.WarnOnly))
}

func decodeQuota(d *codec.Decoder) Quota {
	return Quota{
		Prefix: string(d.Blob()), User: string(d.Blob()),
		Limit: Usage{d.Int(), d.Int()}, Rate: d.Int(), Leases: d.Int(), WarnOnly: d.Int() != 0,
	}
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// Append encodes the table for an export.
func (t *Table) Append(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(len(t.prefixes)))
	for _, p := range t.prefixes {
		b = codec.AppendNumbers(p.append(b), p.used.Bytes, p.used.Keys, bit(p.count != nil))
		if c := p.count; c != nil {
			b = codec.AppendBlob(codec.AppendNumbers(b, c.found.Bytes, c.found.Keys, bit(c.again)), []byte(c.next))
		}
	}
	b = codec.AppendNumbers(b, int64(len(t.users)))
	for _, name := range slices.Sorted(maps.Keys(t.users)) {
		b = t.users[name].append(b)
	}
	return b
}

// Import fills a new table from what Append wrote.
func (t *Table) Import(d *codec.Decoder) {
	for i := range d.Count() {
		p := &prefix{Quota: decodeQuota(d), used: Usage{d.Int(), d.Int()}}
		if d.Int() != 0 {
			p.count = &count{found: Usage{d.Int(), d.Int()}, again: d.Int() != 0, next: string(d.Blob())}
		}
		t.insert(i, p)
	}
	t.users = Users{}
	for range d.Count() {
		q := decodeQuota(d)
		t.users[q.User] = q
		t.hash += q.hash()
	}
}
