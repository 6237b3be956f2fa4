// Command layouts puts one layout of the store through 60,000 skewed 1 KB writes a second on 2 GB,
// with reads and lists, and checks every answer against a model.
//
//	go run . arena|pebble-inline|pebble-by-revision EMPTY-FOLDER
package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/store"
	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	keys, valueBytes = 2_000_000, 1024
	perEntry, gap    = 24, 400 * time.Microsecond
	entries          = 50_000 // 20 s
	sessions         = 3000
)

type layout interface {
	apply(e *wire.Entry, done func(response []byte))
	read(request []byte) (response []byte)
	settle()
	diskBytes() uint64
}

type arena struct {
	*store.Store
	index uint64
}

func (a *arena) apply(e *wire.Entry, done func([]byte)) {
	a.index++
	a.Apply(a.index, 1, e, func(_ *wire.Batch, _ int, r store.Result) { check(r.Err); done(r.Body) })
	a.Tidy(4 * perEntry)
}

func (a *arena) read(request []byte) []byte {
	r, _ := a.Read(api.Op_OP_RANGE, request).Step(1000)
	check(r.Err)
	return r.Body
}

func (*arena) settle()           {}
func (*arena) diskBytes() uint64 { return 0 }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

// A timing holds the steps of one kind, by the clock and by their thread's CPU time.
type timing struct{ wall, cpu []time.Duration }

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(clock, &t))
	return time.Duration(t.Nano())
}

func (t *timing) of(step func()) {
	cpu, start := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), time.Now()
	step()
	t.wall, t.cpu = append(t.wall, time.Since(start)), append(t.cpu, cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)-cpu)
}

func quantiles(times []time.Duration) string {
	slices.Sort(times)
	at := func(q float64) int64 { return times[int(q*float64(len(times)-1))].Microseconds() }
	return fmt.Sprintf("%d/%d/%d/%d", at(.5), at(.99), at(.999), at(1))
}

func (t *timing) String() string { return "cpu " + quantiles(t.cpu) + " wall " + quantiles(t.wall) }

// A driver makes commands, and knows what each must answer.
type driver struct {
	layout
	noise               []byte
	model               []head
	rev                 int64
	entry               *wire.Entry
	applies, gets, list timing
}

func keyName(n int) []byte { return fmt.Appendf(nil, "/lab/%08x", n) }

func (d *driver) valueAt(rev int64) []byte { return d.noise[rev*7919%(8<<20):][:valueBytes] }

func (d *driver) write(next func() int) {
	first := d.rev + 1
	for _, c := range d.entry.Batches[0].Commands {
		n := next()
		d.rev++
		h := &d.model[n]
		if h.mod, h.version = d.rev, h.version+1; h.create == 0 {
			h.create = d.rev
		}
		c.Body = protowire.AppendBytes(append(protowire.AppendBytes(append(c.Body[:0], 0x0a), keyName(n)), 0x12), d.valueAt(d.rev))
		c.Op, c.Session, c.Sequence = api.Op_OP_PUT, uint64(1+d.rev%sessions), uint64(1+d.rev/sessions)
		c.LowestUnanswered = c.Sequence
	}
	answers := make([][]byte, 0, perEntry)
	d.applies.of(func() { d.apply(d.entry, func(body []byte) { answers = append(answers, body) }) })
	for i := range perEntry {
		var r pb.PutResponse
		if check(proto.Unmarshal(answers[i], &r)); r.Header.Revision != first+int64(i) {
			panic("a write has the wrong revision")
		}
	}
}

func (d *driver) get(from, n int, t *timing) {
	request := &pb.RangeRequest{Key: keyName(from)}
	if n > 1 {
		request.RangeEnd = keyName(from + n)
	}
	body := must(proto.Marshal(request))
	t.of(func() { body = d.read(body) })
	var r pb.RangeResponse
	if check(proto.Unmarshal(body, &r)); len(r.Kvs) != min(n, keys-from) {
		panic("a read has the wrong number of keys")
	}
	for i, kv := range r.Kvs {
		want := d.model[from+i]
		if (head{kv.CreateRevision, kv.ModRevision, kv.Version}) != want || !bytes.Equal(kv.Key, keyName(from+i)) || !bytes.Equal(kv.Value, d.valueAt(want.mod)) {
			panic("a read is wrong")
		}
	}
}

func procNumber(file, name string) float64 {
	return must(strconv.ParseFloat(string(regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))[1]), 64))
}

func main() {
	runtime.LockOSThread()
	debug.SetGCPercent(400)
	d := &driver{noise: make([]byte, 9<<20), model: make([]head, keys), rev: 1, entry: &wire.Entry{Batches: []*wire.Batch{{}}}}
	if os.Args[1] == "arena" {
		s := store.New()
		s.MapAhead(func(region []byte) { go store.Populate(region) }) // as a node does
		d.layout = &arena{Store: s}
	} else {
		d.layout = openPebble(os.Args[2], os.Args[1] == "pebble-inline")
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.noise)
	for range perEntry {
		d.entry.Batches[0].Commands = append(d.entry.Batches[0].Commands, new(api.Command))
	}
	for n := 0; n < keys; {
		d.write(func() int { n++; return (n - 1) % keys })
	}
	d.settle()

	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, keys-1)
	next := func() int { return int(zipf.Uint64() * 2654435761 % keys) }
	d.applies = timing{}
	cpu, own, written := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), procNumber("io", "wchar")
	start := time.Now()
	for i := range entries {
		time.Sleep(time.Duration(i)*gap - time.Since(start))
		d.write(next)
		d.get(next(), 1, &d.gets)
		d.get(next(), 1, &d.gets)
		if i%5 == 0 {
			d.get(next(), 20, &d.list)
		}
	}
	const writes = entries * perEntry
	elapsed := time.Since(start)
	others := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - cpu - (cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - own)
	var applying time.Duration
	for _, t := range d.applies.cpu {
		applying += t
	}
	fmt.Printf("%s: %.0f writes/s; CPU a write: %.1f us applying, %.1f us on other threads; %.2f bytes written a byte; %.0f MiB memory, %d MiB files\n",
		os.Args[1], writes/elapsed.Seconds(), applying.Seconds()*1e6/writes, others.Seconds()*1e6/writes,
		(procNumber("io", "wchar")-written)/writes/valueBytes, procNumber("status", "VmHWM")/1024, d.diskBytes()>>20)
	fmt.Printf("  us, p50/p99/p99.9/max: entry %v; get %v; list %v\n", &d.applies, &d.gets, &d.list)
}
