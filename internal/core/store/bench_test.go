package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const (
	benchKeys     = 2_000_000
	benchSessions = 3000
	benchLeases   = 40_000
	benchBatch    = 32
)

// A load applies commands in batches, from many sessions, and tidies as a replica does.
type load struct {
	s     *Store
	entry *wire.Entry
	sent  uint64

	firstSession, sessions uint64
	outstanding            uint64 // results that each session has not acknowledged
}

func newLoad(s *Store) *load {
	commands := make([]*api.Command, benchBatch)
	for i := range commands {
		commands[i] = new(api.Command)
	}
	entry := entryOf(commands...)
	entry.DivideSessions = true
	entry.Rules = version.Rules
	return &load{s: s, entry: entry, firstSession: 1, sessions: benchSessions, outstanding: 1}
}

func (l *load) send(op api.Op, body []byte) {
	c := l.entry.Batches[0].Commands[l.sent%benchBatch]
	c.Op, c.Body = op, append(c.Body[:0], body...)
	c.Session = l.firstSession + l.sent%l.sessions
	c.LowestUnanswered = 1 + l.sent/l.sessions
	c.Sequence = c.LowestUnanswered + l.outstanding - 1
	if l.sent++; l.sent%benchBatch == 0 {
		l.s.Apply(l.s.index+1, 1, l.entry, nil)
		l.s.CollectGarbage(4 * benchBatch)
	}
}

// setKey overwrites the number in keyName(0) at the start of a put or range request.
func setKey(body []byte, n int) []byte {
	for i := 1 + int(body[1]); body[i] != '/'; i-- {
		body[i], n = '0'+byte(n%10), n/10
	}
	return body
}

// bigLoad is 2M keys of 1 KB, written in random order, with a full history and 40,000 leases.
var bigLoad = sync.OnceValue(func() *load {
	l := newLoad(New())
	body := command(putOf(keyName(0), 1024)).Body
	for _, n := range rand.Perm(benchKeys) {
		l.send(api.Op_OP_PUT, setKey(body, n))
	}
	for range benchKeys {
		l.send(api.Op_OP_PUT, setKey(body, rand.IntN(benchKeys)))
	}
	for id := range benchLeases {
		l.send(api.Op_OP_LEASE_GRANT, command(&pb.LeaseGrantRequest{ID: int64(mix(uint64(id)) >> 1), TTL: 1e6}).Body)
	}
	return l
})

func BenchmarkPut(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchKeys-1)
	for name, next := range map[string]func() int{
		"uniform": func() int { return rand.IntN(benchKeys) },
		"zipf":    func() int { return int(mix(zipf.Uint64()) % benchKeys) },
	} {
		b.Run(name, func(b *testing.B) {
			l, body := bigLoad(), command(putOf(keyName(0), 1024)).Body
			b.ReportAllocs()
			for b.Loop() {
				l.send(api.Op_OP_PUT, setKey(body, next()))
			}
		})
	}
}

// BenchmarkOutstanding puts uneven keys from sessions that have many results outstanding, as
// clients have in overload, and a frontend or a relay always has.
func BenchmarkOutstanding(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchKeys-1)
	keys := make([]int, 1<<21)
	for i := range keys {
		keys[i] = int(mix(zipf.Uint64()) % benchKeys)
	}
	for _, c := range []struct{ sessions, outstanding uint64 }{{3000, 1}, {300, 50}, {300, 500}, {5, 5000}} {
		b.Run(fmt.Sprintf("%dx%d", c.sessions, c.outstanding), func(b *testing.B) {
			l := newLoad(bigLoad().s)
			l.firstSession = rand.Uint64() >> 1
			l.sessions = c.sessions
			l.outstanding = c.outstanding
			body := command(putOf(keyName(0), 1024)).Body
			b.ReportAllocs()
			defer reportCPU(b)()
			for i := 0; b.Loop(); i++ {
				l.send(api.Op_OP_PUT, setKey(body, keys[i%len(keys)]))
			}
		})
	}
}

// reportCPU measures the process's processor time, which a busy machine disturbs less than the clock's.
func reportCPU(b *testing.B) (stop func()) {
	used := func() int64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	return func() { b.ReportMetric(float64(used()-before)/float64(b.N), "cpu-ns/op") }
}

// BenchmarkColdEntry is what a busy leader sees: entries of five batches of four puts, from
// sessions in no order, with other work emptying the caches in between.
func BenchmarkColdEntry(b *testing.B) {
	const batches, perBatch, disturbed = 5, 4, 4 << 20
	s, e, other := bigLoad().s, new(wire.Entry), make([]byte, 32*disturbed)
	for range batches {
		batch := new(wire.Batch)
		for range perBatch {
			batch.Commands = append(batch.Commands, command(putOf(keyName(0), 1024)))
		}
		e.Batches = append(e.Batches, batch)
	}
	var applying, tidying time.Duration
	for n := 0; b.Loop(); n++ {
		for j, batch := range e.Batches {
			for k, c := range batch.Commands {
				setKey(c.Body, rand.IntN(benchKeys))
				sequence := s.index*batches*perBatch + uint64(j*perBatch+k)
				c.Session, c.Sequence, c.LowestUnanswered = benchSessions+1+rand.Uint64N(benchSessions), sequence, sequence
			}
		}
		for i := 0; i < disturbed; i += 64 {
			other[n%32*disturbed+i]++
		}
		start := time.Now()
		s.Apply(s.index+1, 1, e, nil)
		applied := time.Now()
		s.CollectGarbage(4 * batches * perBatch)
		applying, tidying = applying+applied.Sub(start), tidying+time.Since(applied)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applying)/float64(b.N*batches*perBatch), "apply-ns/put")
	b.ReportMetric(float64(tidying)/float64(b.N*batches*perBatch), "tidy-ns/put")
}

// BenchmarkExpiry times the ticks that end 40,000 leases, each with one key among many.
func BenchmarkExpiry(b *testing.B) {
	s := bigLoad().s
	var ticks []time.Duration
	for b.Loop() {
		for range benchLeases {
			put := putOf(keyName(rand.IntN(benchKeys)), 1024)
			put.Lease = must[*pb.LeaseGrantResponse](b, s, &pb.LeaseGrantRequest{TTL: 2}).ID
			apply(s, entryOf(command(put)))
			s.CollectGarbage(4)
		}
		elapse(s, 2000+lease.SlackMillis-1)
		for s.Leases() > benchLeases {
			start := time.Now()
			elapse(s, 1)
			ticks = append(ticks, time.Since(start))
			tidy(s)
		}
	}
	slices.Sort(ticks)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ticks[len(ticks)/2].Seconds()*1000, "median-ms/tick")
	b.ReportMetric(ticks[len(ticks)-1].Seconds()*1000, "max-ms/tick")
}

func BenchmarkCompareAndSwap(b *testing.B) {
	l := bigLoad()
	bodies := make([][]byte, 1<<14)
	for i := range bodies {
		key := keyName(rand.IntN(benchKeys))
		bodies[i] = command(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_GREATER}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(key, 1024)}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
		}).Body
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		l.send(api.Op_OP_TXN, bodies[i%len(bodies)])
	}
}

func BenchmarkGet(b *testing.B) {
	s, body := bigLoad().s, command(&pb.RangeRequest{Key: keyName(0)}).Body
	b.ReportAllocs()
	for b.Loop() {
		s.Read(api.Op_OP_RANGE, setKey(body, rand.IntN(benchKeys))).Step(100)
	}
}

func BenchmarkCountAll(b *testing.B) {
	s, request := bigLoad().s, everything()
	request.CountOnly = true
	for b.Loop() {
		finish(s.Read(api.Op_OP_RANGE, command(request).Body), 1000)
	}
}

func BenchmarkRenew(b *testing.B) {
	l := bigLoad()
	bodies := make([][]byte, benchLeases)
	for id := range bodies {
		bodies[id] = command(&pb.LeaseKeepAliveRequest{ID: int64(mix(uint64(id)) >> 1)}).Body
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%1200 == 0 {
			elapse(l.s, 1)
		}
		l.send(api.Op_OP_LEASE_RENEW, bodies[i%benchLeases])
	}
}

func BenchmarkCheckPut(b *testing.B) {
	body := command(putOf(keyName(0), 1024)).Body
	b.ReportAllocs()
	for b.Loop() {
		Check(api.Op_OP_PUT, body)
	}
}

func BenchmarkTransfer(b *testing.B) {
	to := newStore(b)
	b.Run("fresh memory", func(b *testing.B) { benchmarkTransfer(b, to, to.Close) })
	b.Run("populated memory", func(b *testing.B) {
		var populating sync.WaitGroup
		to.MapAhead(func(region []byte) { populating.Go(func() { arena.Populate(region) }) })
		benchmarkTransfer(b, to, func() { populating.Wait(); to.Close() })
		populating.Wait()
	})
	b.Run("used memory", func(b *testing.B) { benchmarkTransfer(b, to, to.Reset) })
}

func benchmarkTransfer(b *testing.B, to *Store, empty func()) {
	from, buf := bigLoad().s, make([]byte, 0, 1<<20)
	var exporting, importing time.Duration
	var total int
	for b.Loop() {
		empty()
		for at, final := Cursor(nil), false; !final; {
			start := time.Now()
			chunk, err := from.Export(at, buf)
			exported := time.Now()
			if err == nil {
				at, final, err = to.Import(chunk.Data)
			}
			if err != nil {
				b.Fatal(err)
			}
			exporting, importing, total = exporting+exported.Sub(start), importing+time.Since(exported), total+len(chunk.Data)
		}
	}
	b.ReportMetric(float64(total)/1e6/exporting.Seconds(), "export-MB/s")
	b.ReportMetric(float64(total)/1e6/importing.Seconds(), "import-MB/s")
}

// BenchmarkSmallState exports the leases, sessions and kept results of a large fleet.
func BenchmarkSmallState(b *testing.B) {
	s, buf := fleetStore(b, 40_000, 600), make([]byte, 0, 256<<10)
	var steps []time.Duration
	for b.Loop() {
		for chunk := (Chunk{Next: s.Cursor()}); !chunk.Final; {
			began := time.Now()
			chunk, _ = s.Export(chunk.Next, buf)
			steps = append(steps, time.Since(began))
		}
	}
	slices.Sort(steps)
	b.ReportMetric(steps[len(steps)*99/100].Seconds()*1000, "p99-step-ms")
}

// BenchmarkCollect times a whole garbage collection beside the big store, and reports the
// store's memory as a multiple of its keys, values and history.
func BenchmarkCollect(b *testing.B) {
	s := bigLoad().s
	for b.Loop() {
		runtime.GC()
	}
	_, mapped := s.table.arena.Mapped()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(m.HeapObjects), "objects")
	b.ReportMetric((float64(m.HeapAlloc)+float64(mapped))/float64(s.Bytes()+s.historyLimit), "memory/data")
}

func BenchmarkTinyStore(b *testing.B) {
	e := entryOf(command(putOf(keyName(0), 8)))
	b.ReportAllocs()
	for b.Loop() {
		s := New()
		s.Apply(1, 1, e, nil)
		s.Close()
	}
}

func BenchmarkCheck(b *testing.B) {
	key := []byte("/registry/pods/default/web-0")
	revision := &pb.Compare_ModRevision{ModRevision: 1 << 30}
	txn := command(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: revision}},
		Success: ops(putOf(key, 1024)),
		Failure: ops(&pb.RangeRequest{Key: key}),
	})
	b.ReportAllocs()
	for b.Loop() {
		_, err := Check(txn.Op, txn.Body)
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkFullEntries is what a replica sees at its ceiling: entries of a megabyte, which no cache has, with uneven keys and a full history.
func BenchmarkFullEntries(b *testing.B) {
	const keys, sessions, outstanding, perEntry, entries = 300_000, 24, 1000, 1000, 128
	s, zipf := New(), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, keys-1)
	defer s.Close()
	s.historyLimit = 1 << 30
	var ring []*wire.Entry
	for range entries {
		batch := new(wire.Batch)
		for range perEntry {
			batch.Commands = append(batch.Commands, command(putOf(keyName(0), 1024)))
		}
		ring = append(ring, &wire.Entry{Batches: []*wire.Batch{batch.Encode().Decode()}, DivideSessions: true, Rules: version.Rules, MaxCost: DefaultMaxCost})
	}
	var sent uint64
	fill := func(e *wire.Entry, key func() uint64) {
		for _, c := range e.Batches[0].Commands {
			setKey(c.Body, int(key()%keys))
			c.Session, c.LowestUnanswered, c.Sequence = 1+sent%sessions, 1+sent/sessions, outstanding+sent/sessions
			sent++
		}
	}
	for _, e := range ring {
		fill(e, zipf.Uint64)
	}
	var took time.Duration
	step := func(key func() uint64) {
		e, added, began := ring[s.index%entries], s.Added(), time.Now()
		s.Apply(s.index+1, 1, e, func(*wire.Batch, int, Result) {})
		s.TidyAfter(s.Added()-added, 2*perEntry)
		took += time.Since(began)
		fill(e, key)
	}
	uneven := func() uint64 { return mix(zipf.Uint64()) }
	for range keys / perEntry {
		step(func() uint64 { return sent })
	}
	for range 1500 {
		step(uneven)
	}
	for took = 0; b.Loop(); {
		step(uneven)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(took)/float64(b.N*perEntry), "ns/put")
}

// BenchmarkBulkLoad applies transactions of 100 puts that are not in the cache, as when a restart replays a load of a million keys.
func BenchmarkBulkLoad(b *testing.B) {
	const keys, perTxn = 1_000_000, 100
	var entries []*wire.Entry
	for first := 0; first < keys; first += perTxn {
		var puts []proto.Message
		for i := range perTxn {
			puts = append(puts, putOf(keyName(first+i), 1024))
		}
		entries = append(entries, entryOf(command(txnOf(puts...))))
	}
	s := New()
	defer s.Close()
	load := func() {
		s.Reset() // which keeps its memory
		for i, e := range entries {
			s.Apply(uint64(i+1), 1, e, nil)
		}
	}
	load()
	for b.Loop() {
		load()
	}
	if s.Bytes() < keys*1024 {
		b.Fatalf("only %d bytes were stored", s.Bytes())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/put")
}
