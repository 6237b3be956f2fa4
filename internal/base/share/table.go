package share

// maxIdle is how many closed rows a table keeps under their keys, and how many more for any key.
const maxIdle = 1024

// A table has an open row for each key that is in use. Most clients hold nothing between one call and the next,
// so a closed row stays for a while: opening it again is one look-up, with no change to the map and no allocation.
//
//   - A row's address stands for its key until the row is closed.
//   - A row is closed only when its value is as good as new, since any key may get it next.
//   - There are at most twice maxIdle closed rows.
//
// The zero value is empty.
type table[K comparable, V any] struct {
	rows   map[K]*row[K, V]
	opened int              // the number of open rows
	idle   fifo[*row[K, V]] // has every closed row of rows, and some that are open again
	spare  []*row[K, V]     // closed, and not in rows
	latest *row[K, V]       // of rows, or nil: a connection's calls come in runs, which then need one look-up
}

type row[K comparable, V any] struct {
	key    K
	value  V
	isOpen bool
	listed bool // in idle
}

// find returns a key's value, or the zero value if its row is not open.
func (t *table[K, V]) find(key K) (value V) {
	if r := t.rows[key]; r != nil && r.isOpen {
		return r.value
	}
	return value
}

// open returns a key's row, and whether it had to be opened.
func (t *table[K, V]) open(key K) (r *row[K, V], fresh bool) {
	if r = t.latest; r == nil || r.key != key {
		if r = t.rows[key]; r == nil {
			r = t.insert(key)
		}
		t.latest = r
	}
	if r.isOpen {
		return r, false
	}
	r.isOpen = true
	t.opened++
	return r, true
}

func (t *table[K, V]) insert(key K) (r *row[K, V]) {
	if last := len(t.spare) - 1; last >= 0 {
		r = t.spare[last]
		t.spare = t.spare[:last]
	} else {
		r = new(row[K, V])
	}
	if t.rows == nil {
		t.rows = map[K]*row[K, V]{}
	}
	r.key = key
	t.rows[key] = r
	return r
}

func (t *table[K, V]) close(r *row[K, V]) {
	r.isOpen = false
	t.opened--
	if r.listed {
		return
	}
	if t.idle.len() == maxIdle {
		t.unlistOldest()
	}
	r.listed = true
	t.idle.push(r)
}

func (t *table[K, V]) unlistOldest() {
	r := t.idle.pop()
	r.listed = false
	if r.isOpen {
		return
	}
	delete(t.rows, r.key)
	t.latest = nil
	if len(t.spare) < maxIdle {
		t.spare = append(t.spare, r)
	}
}
