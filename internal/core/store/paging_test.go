package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A churner puts and deletes keys, a few of them far more often than the rest.
type churner struct {
	s       *Store
	random  *rand.Rand
	busy    *rand.Zipf
	keys    int
	deletes float64 // as a share of the changes
}

func newChurner(t testing.TB, keys int, deletes float64, historyBytes int64) *churner {
	random := rand.New(rand.NewPCG(47, 0))
	c := &churner{s: newStore(t), random: random, busy: rand.NewZipf(random, 1.1, 1, uint64(keys-1)), keys: keys, deletes: deletes}
	setLimits(c.s, historyBytes, DefaultQuotaBytes)
	for i := range keys {
		apply(c.s, entryOf(command(putOf(keyName(i), 16))))
	}
	return c
}

func (c *churner) churn(changes int) {
	for range changes {
		key := keyName(c.random.IntN(c.keys))
		if c.random.IntN(2) == 0 {
			key = keyName(int(mix(c.busy.Uint64()) % uint64(c.keys)))
		}
		if c.random.Float64() < c.deletes {
			apply(c.s, entryOf(command(&pb.DeleteRangeRequest{Key: key})))
		} else {
			apply(c.s, entryOf(command(putOf(key, 16))))
		}
	}
}

func (c *churner) page(from int, limit, revision int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: keyName(from), RangeEnd: keyName(c.keys), Limit: limit, Revision: revision}
}

// readInSteps calls between after each step but the last.
func readInSteps(t testing.TB, s *Store, request *pb.RangeRequest, budget int, between func()) (_ *pb.RangeResponse, steps int) {
	c, response := encode(request)
	reading := s.Read(c.Op, c.Body)
	for steps = 1; ; steps++ {
		if result, done := reading.Step(budget); done {
			if _, err := decode(t, result, response); err != nil {
				t.Fatalf("%v: %v", request, err)
			}
			return response.(*pb.RangeResponse), steps
		}
		between()
	}
}

func TestAPageAtAPastRevisionCostsInProportionToThePage(t *testing.T) {
	const keys, limit, budget, mostSteps = 100_000, 500, 512, 12
	c := newChurner(t, keys, 0.3, DefaultHistoryBytes)
	revision := c.s.Revision()
	write := func() { c.churn(10) }
	if page, steps := readInSteps(t, c.s, c.page(0, limit, 0), budget, write); page.Count != keys || steps > mostSteps {
		t.Errorf("a first page under writes counted %d keys in %d steps", page.Count, steps)
	}
	c.churn(100_000)
	total := 0
	for from := 0; from < keys; from += limit {
		page, steps := readInSteps(t, c.s, c.page(from, limit, revision), budget, write)
		if page.Count != int64(keys-from) || len(page.Kvs) != limit {
			t.Fatalf("the page from key %d has %d keys of %d", from, len(page.Kvs), page.Count)
		}
		total += steps
	}
	if mean := total / (keys / limit); mean > mostSteps {
		t.Errorf("a page took %d steps on average, want at most %d", mean, mostSteps)
	}
}

// A range without a limit is counted by visiting its keys, which makes it a check on a page's count.
func TestAPageCountsWhatTheWholeRangeHolds(t *testing.T) {
	for _, historyBytes := range []int64{200 << 10, 1 << 20, 4 << 20} { // the least has no room for every block
		c := newChurner(t, 3000, 0.45, historyBytes)
		apply(c.s, &wire.Entry{DeleteSliceKeys: 4})
		disturb := func() {
			c.churn(c.random.IntN(4))
			if from := c.random.IntN(c.keys); c.random.IntN(200) == 0 {
				apply(c.s, entryOf(command(&pb.DeleteRangeRequest{Key: keyName(from), RangeEnd: keyName(from + 80)})))
			}
			c.s.CollectGarbage(16)
		}
		for round := range 120 {
			c.churn(300)
			elapse(c.s, 3000)
			tidy(c.s)
			if round%50 == 49 {
				copied := newStore(t)
				transfer(t, c.s, copied, nil, 1<<16)
				c.s = copied
				apply(c.s, &wire.Entry{DeleteSliceKeys: 4})
			}
			if from := c.random.IntN(c.keys); round%5 == 0 { // its markers are missing when the page begins
				apply(c.s, entryOf(command(&pb.DeleteRangeRequest{Key: keyName(from), RangeEnd: keyName(from + 80)})))
			}
			oldest := max(c.s.Compacted(), 1)
			request := c.page(c.random.IntN(c.keys), 0, oldest+c.random.Int64N(c.s.Revision()-oldest+1))
			request.RangeEnd = [][]byte{{0}, keyName(c.random.IntN(c.keys))}[round%2]
			whole := must[*pb.RangeResponse](t, c.s, request)

			request.Limit, request.CountOnly = 3, round%3 == 0
			if page, _ := readInSteps(t, c.s, request, 1<<c.random.IntN(12), disturb); page.Count != int64(len(whole.Kvs)) {
				t.Fatalf("with %d bytes of history, %v counted %d keys of %d", historyBytes, request, page.Count, len(whole.Kvs))
			}
			if size := c.s.table.turnover.Bytes(); size > 2*historyBytes/turnoverShare {
				t.Fatalf("counting takes %d bytes, beside %d of history", size, historyBytes)
			}
		}
	}
}

// The first page needs none of the deletion's markers, but shares a block of changes with them.
func TestAPageReadDuringADeletionSpoilsNoLaterCount(t *testing.T) {
	const keys, deleted = 3000, 500
	c := newChurner(t, keys, 0, DefaultHistoryBytes)
	apply(c.s, &wire.Entry{DeleteSliceKeys: 4})
	before := c.s.Revision()
	apply(c.s, entryOf(command(&pb.DeleteRangeRequest{Key: keyName(100), RangeEnd: keyName(100 + deleted)})))
	after := c.s.Revision()
	apply(c.s, entryOf(command(putOf(keyName(0), 16))))

	page, _ := readInSteps(t, c.s, c.page(0, 3, after), 512, func() {})
	if page.Count != keys-deleted || !c.s.Deleting() {
		t.Fatalf("after the deletion a page counted %d keys; markers are missing: %v", page.Count, c.s.Deleting())
	}
	tidy(c.s)
	if page, _ := readInSteps(t, c.s, c.page(0, 3, before), 512, func() {}); page.Count != keys {
		t.Errorf("before the deletion a page counted %d keys of %d", page.Count, keys)
	}
}

// BenchmarkPastPage reads pages of 500 from a million keys, at one revision, in order.
func BenchmarkPastPage(b *testing.B) {
	c := newChurner(b, 1_000_000, 0.2, 4<<30)
	revision := c.s.Revision()
	for _, since := range []int64{1000, 100_000, 3_000_000} {
		for c.s.Revision()-revision < since {
			c.churn(100)
		}
		b.Run(fmt.Sprintf("since=%d", since), func(b *testing.B) {
			read := func(from int) {
				page := command(c.page(from, 500, revision))
				finish(c.s.Read(page.Op, page.Body), 512)
			}
			began := time.Now()
			read(0)
			first := time.Since(began)
			for from := 0; b.Loop(); from += 500 {
				read(from % c.keys)
			}
			b.ReportMetric(first.Seconds()*1000, "first-ms")
		})
	}
}
