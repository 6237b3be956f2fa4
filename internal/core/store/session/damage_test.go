package session

import (
	"bytes"
	"math"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/intact/intacttest"
)

// B2561. A retry must neither get other bytes, nor miss its result and so run again.
func TestNoFlippedBitOfAKeptResultIsServedOrExported(t *testing.T) {
	const results, large = 7, 100
	ss := growingSessions()
	for sequence := uint64(1); sequence <= results; sequence++ {
		runOnce(ss, 1, sequence, 0, bytes.Repeat([]byte{byte(sequence)}, smallResultBytes))
	}
	runOnce(ss, 1, large, 0, bytes.Repeat([]byte("x"), smallResultBytes+1))
	s := ss.table.find(1)
	requireNoticed := func(sequence uint64, parts ...[]byte) {
		retry := func() {
			result, _, _ := ss.ResultOf(&api.Command{Session: 1, Sequence: sequence})
			CheckBody(result.Body, result.Sum)
		}
		export := func() {
			e := ss.BeginExport()
			defer ss.EndExport(e)
			e.Append(nil, math.MaxInt)
		}
		for name, use := range map[string]func(){"a retry": retry, "an export": export} {
			if intacttest.Notices(use) {
				t.Fatalf("%s finds damage in a sound result", name)
			}
			for part, memory := range parts {
				intacttest.EachFlip(memory, func(bit int) {
					if !intacttest.Notices(use) {
						t.Fatalf("%s does not notice bit %d of part %d of result %d", name, bit, part, sequence)
					}
				})
			}
		}
	}
	for i := range results {
		r := s.small.at(i)
		requireNoticed(r.sequence, r.bytes[:], intacttest.BytesOf(&r.size), intacttest.BytesOf(&r.sequence))
	}
	requireNoticed(large, ss.kept.first.item.result.Body)
}
