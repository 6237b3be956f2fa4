package session

import "github.com/quarrystone/steadyhand/api"

// This file decides which kept results become stubs. The newer a result, the likelier its retry, so the oldest go first.
// But no flood may take those of a tenant that holds little.

// newestBytes is how much of the newest results is kept beyond the limit, whoever else holds what.
func (ss *Cache) newestBytes() int {
	if !ss.sparesNewest {
		return 0
	}
	return min(ResultOverhead+api.MaxKeptResultBytes, ss.keptLimit()/2)
}

// limitKept goes back to the limit only once newestBytes are used up too, so that dropOldest seldom has to search.
func (ss *Cache) limitKept() {
	limit := ss.keptLimit()
	if ss.keptBytes <= limit+ss.newestBytes() {
		return
	}
	for ss.keptBytes > limit && (!ss.sparesNewest || ss.keptPayers.heaviest().weight > limit/2) {
		n := ss.firstToGo(&ss.kept, &ss.keptPayers)
		if ss.outlastsLoweredLimit(n) {
			break
		}
		ss.makeStub(n)
	}
	if ss.keptBytes > limit {
		ss.dropOldest(limit)
	}
}

// dropOldest passes over the users who are within an equal share. A session is sure of only half a share,
// or those whose clients have left could hold all the room between them.
func (ss *Cache) dropOldest(limit int) {
	share := limit / len(ss.keptPayers.ranked)
	unseen := ss.keptBytes
	for next := ss.kept.first; ss.keptBytes > limit && unseen > ss.newestBytes() && !ss.outlastsLoweredLimit(next); {
		n := next
		next = n.next
		_, bytes := ss.weigh(&n.item)
		unseen -= bytes
		if held := n.item.account.weight; held > share || n.item.payer == 0 && held > share/2 {
			ss.makeStub(n)
		}
	}
}

// outlastsLoweredLimit holds for the newest result, since such a limit may be less than that alone.
func (ss *Cache) outlastsLoweredLimit(n *node[outcome]) bool {
	return ss.loweredLimit > 0 && n == ss.kept.last
}

func (ss *Cache) makeStub(n *node[outcome]) {
	stub := outcome{session: n.item.session, sequence: n.item.sequence, payer: n.item.payer, stub: true}
	ss.unlist(n)
	ss.spill(stub)
}
