package session

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func growingSessions() *Cache {
	ss := new(Cache)
	ss.Reset()
	ss.BeginEntry(&wire.Entry{Rules: version.Rules, DivideSessions: true}, true)
	return ss
}

// runOnce gives a command a result, unless it has one, which it then returns.
func runOnce(ss *Cache, id, sequence, lowest uint64, body []byte) (_ Result, ran bool) {
	s, result := ss.Admit(&api.Command{Session: id, Sequence: sequence, LowestUnanswered: lowest}, 0, nil, 0, 0)
	if s != nil {
		ss.Keep(s, sequence, 0, Result{Body: body})
	}
	return result, s != nil
}

func TestOutstandingResultsNeitherSpillNorAllocate(t *testing.T) {
	ss := growingSessions()
	body := make([]byte, smallResultBytes)
	var lowest uint64
	burst := func() {
		const outstanding = 4096
		for i := range uint64(outstanding) {
			runOnce(ss, 1, lowest+(i^63), lowest, body) // each 64 in reverse
		}
		lowest += outstanding
	}
	if allocations := testing.AllocsPerRun(5, burst); allocations != 0 || ss.spills != 0 {
		t.Errorf("a burst allocates %v times, and %d results have spilled", allocations, ss.spills)
	}
}

func TestFullRingsLoseNoResultAndGiveTheirMemoryBack(t *testing.T) {
	const clients, each = maxExtraResults/maxRingResults + 1, maxRingResults + 10
	ss := growingSessions()
	for round := range uint64(3) {
		first := 1 + round*clients
		for _, isCopy := range []bool{false, true} {
			for n := range uint64(clients * each) {
				body := binary.AppendUvarint(nil, n)
				got, ran := runOnce(ss, first+n/each, n%each, 0, body)
				if ran == isCopy || (isCopy && !bytes.Equal(got.Body, body)) {
					t.Fatalf("command %d gave %v; a copy: %v, ran: %v", n, got, isCopy, ran)
				}
			}
		}
		if longest := ss.table.find(first).small.len(); ss.rings.extra != maxExtraResults || longest != maxRingResults {
			t.Fatalf("the rings hold %d extra results, and one holds %d", ss.rings.extra, longest)
		}
		for id := range uint64(clients) {
			runOnce(ss, first+id, each, each, nil)
		}
		cells := 0
		for s := range ss.table.all() {
			cells += len(s.small.cells)
		}
		if cells > maxIdleCells+freeResults*ss.table.len {
			t.Fatalf("%d cells are left for %d results", cells, ss.table.len)
		}
	}
	ss.Expire(IdleMillis)
	if ss.rings.extra != 0 || ss.rings.idle != 0 || ss.hash != 0 {
		t.Errorf("without sessions, the rings have %+v and the hash is %#x", ss.rings, ss.hash)
	}
}
