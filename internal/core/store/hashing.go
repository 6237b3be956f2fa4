package store

// Each record's hash is taken from its bytes as it is written or imported, and the table keeps
// their sum over the keys that exist. So the present hash is at hand, and an earlier one is
// found by undoing the changes since, which never reads a value. Those hashes would hide a value that has
// since been damaged, so HashKV first checks records against them: see damage.go.

// fold fits a hash into etcd's 32 bits.
func fold(h uint64) uint32 { return uint32(mix(h) >> 32) }

// KeysHash is what HashKV answers for the present revision. It covers each key's value,
// revisions, version and lease.
func (s *Store) KeysHash() uint32 {
	s.table.writeAllMarkers()
	return fold(s.table.presentHash())
}

// contentHash answers etcd's Hash call. Unlike Store.Hash it leaves out what changes with mere
// time, so replicas that are asked one after another agree.
func (s *Store) contentHash() []byte {
	h := fold(mix(s.table.presentHash(), s.leases.GrantHash(), s.auth.Hash(), uint64(s.rev), uint64(s.explicit)))
	return appendInt(appendHeader(nil, s.rev), 2, int64(h))
}

// An undoing is a HashKV under way.
type undoing struct {
	sum       uint64
	next, end uint64 // the records that remain to be undone
	compacted int64

	checkFrom  uint64
	checksLeft int
}

func (s *Store) newUndoing(rev int64) *longRead {
	present := rev <= 0
	if present {
		rev = s.rev
	}
	return &longRead{
		oldest: rev, present: present, out: appendHeader(nil, s.rev),
		undoing: &undoing{
			sum: s.table.presentHash(), next: s.seqAfter(rev), end: s.nextSeq, compacted: s.compacted,
			checkFrom: s.table.checkedSeq, checksLeft: checksAHash,
		},
	}
}

// undo takes the changes in any order, since the hash is a sum.
func (r *Reading) undo(budget int) {
	s, l, u := r.s, r.long, r.long.undoing
	if budget = u.check(s, budget); budget <= 0 {
		return
	}
	s.table.bySeq.Ascend(u.next, func(seq uint64, at ref) bool {
		if seq >= u.end {
			return false
		}
		change := s.table.record(at)
		if u.sum -= change.Hash; change.Prev != 0 { // a deletion's hash is 0
			u.sum += s.table.record(change.Prev).Hash
		}
		u.next, budget = seq+1, budget-1
		return budget > 0
	})
	if u.next >= u.end {
		r.finish(Result{Body: appendInt(appendInt(appendInt(l.out, 2, int64(fold(u.sum))), 3, u.compacted), 4, l.oldest)})
	}
}

// check does a slice of the search for damage, and returns the budget that is left once that has ended.
func (u *undoing) check(s *Store, budget int) int {
	if u.checksLeft <= 0 {
		return budget
	}
	allowed := min(budget, u.checksLeft)
	next, left := s.checkRecords(u.checkFrom, u.end, allowed)
	u.checksLeft -= allowed - left
	if next == u.end {
		next = 0
		u.checksLeft = 0
	}
	u.checkFrom = next
	s.table.checkedSeq = next
	if u.checksLeft > 0 {
		return 0
	}
	return budget - (allowed - left)
}
