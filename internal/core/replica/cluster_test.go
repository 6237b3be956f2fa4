package replica_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// timeStep is the grain in which the replicas' clocks advance.
const timeStep = 5 * time.Millisecond

// A cluster is real replicas on in-memory disks, joined by a network that a script controls.
// Messages and syncs take no time, and nothing happens by chance.
type cluster struct {
	nodes    []*node
	founders *wire.Roster
	limits   replica.Limits
	rand     *rand.Rand
	// replacement lets followers agree to replace an unfit leader. Otherwise only the script does.
	replacement bool
	// unnamed makes unanimous campaigns name no newcomers, so that a script can test another rule alone.
	unnamed bool
	// unmarked makes messages show no progress mark, so that no process is superseded.
	unmarked bool
	// processor is what every replica's system says.
	processor health.Processor
	// unread is how long clients' input has waited, by replica.
	unread map[string]time.Duration

	rules    []rule
	inFlight []packet // to be delivered at once
	held     []packet // until the script delivers them

	safety safety
	trace  func(format string, args ...any)
}

// A node is one machine. It outlasts the runs of its replica.
type node struct {
	c         *cluster
	name      string
	id        uint64 // zero until it is a member
	disk      *vfs.Mem
	savedDisk *vfs.Mem
	store     *store.Store

	now          time.Duration
	clockStopped bool
	diskHung     bool
	chunkErr     error // if set, checkpoints fail with it

	replica *replica.Replica // nil while it is down
	files   *datadir.Storage
	status  *service.Status
	roster  *wire.Roster
	log     map[uint64]uint64 // the term of each entry, from the base on
	base    uint64
	// lastRaft is the latest Raft message sent to each peer, encoded.
	lastRaft map[string][]byte

	records    []wal.Record // not yet synced
	lastRecord uint64
	chunks     []checkpointer.Chunk
}

// A packet is an encoded message on its way.
type packet struct {
	from, to string
	kind     string
	data     []byte
}

// A filter selects packets. An empty list matches everything.
type filter struct{ from, to, kinds []string }

type action uint8

const (
	pass action = iota
	hold
	drop
)

// A rule says what becomes of the packets that match it when they are sent. The latest rule wins.
type rule struct {
	filter
	action action
}

func (f filter) matches(p packet) bool {
	in := func(list []string, s string) bool { return len(list) == 0 || slices.Contains(list, s) }
	return in(f.from, p.from) && in(f.to, p.to) && in(f.kinds, p.kind)
}

// kindOf names a message by Raft's type, or else by its field of wire.Message.
func kindOf(m *wire.Message) string {
	if m.Raft != nil {
		return raftpb.MessageType(m.Raft.Type).String()
	}
	if m.Forward != nil {
		return "forward"
	}
	fields := m.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if f := fields.Get(i); f.Message() != nil && m.ProtoReflect().Has(f) {
			return string(f.Name())
		}
	}
	return ""
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (c *cluster) addNode() *node {
	n := &node{c: c, name: fmt.Sprint("r", len(c.nodes)+1), disk: vfs.NewMem(), store: store.New()}
	n.lastRaft = map[string][]byte{}
	c.nodes = append(c.nodes, n)
	return n
}

// found starts so many replicas on empty disks.
func (c *cluster) found(size int) {
	c.founders = &wire.Roster{Version: members.Founders}
	for i := range size {
		n := c.addNode()
		n.id = uint64(i + 1)
		c.founders.Members = append(c.founders.Members, &wire.Member{Id: n.id, Name: n.name})
	}
	for _, n := range c.nodes {
		n.start()
	}
}

func (c *cluster) node(name string) *node {
	for _, n := range c.nodes {
		if n.name == name {
			return n
		}
	}
	panic("there is no replica " + name)
}

func (c *cluster) running() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.replica == nil })
}

// settle steps the replicas and delivers what is in flight, until only time or the script could change anything.
func (c *cluster) settle() {
	const endless = 100_000
	for _, n := range c.running() {
		n.step()
	}
	for delivered := 0; len(c.inFlight) > 0; delivered++ {
		if delivered == endless {
			panic("the replicas exchange messages without end")
		}
		p := c.inFlight[0]
		c.inFlight = c.inFlight[1:]
		c.deliver(p)
	}
}

// deliver hands a packet to whichever run of its recipient is up.
func (c *cluster) deliver(p packet) {
	to := c.node(p.to)
	if to.replica == nil {
		return
	}
	m := new(wire.Message)
	must(m.UnmarshalVTUnsafe(p.data))
	if c.unmarked {
		m.Progress = nil
	}
	if c.unnamed && m.Raft != nil {
		m.Raft.Newcomers = nil
	}
	if r := m.Report; r != nil {
		// No verdict on a replica's health can form, so that no script depends on that policy.
		r.Accusations, r.SlowMembers = nil, nil
		if !c.replacement {
			r.WantsChange = 0
		}
	} else if m.Echo == nil {
		c.trace("%s -> %s %s %.200v", p.from, p.to, p.kind, m)
	}
	to.replica.Receive(c.node(p.from).id, m, to.now)
	to.step()
}

// runUntil lets time pass until done, and reports whether that was within the limit.
func (c *cluster) runUntil(limit time.Duration, done func() bool) bool {
	for passed := time.Duration(0); !done(); passed += timeStep {
		if passed >= limit {
			return false
		}
		for _, n := range c.nodes {
			if !n.clockStopped {
				n.now += timeStep
			}
		}
		c.settle()
	}
	return true
}

func (n *node) start() { n.startTrusting(false) }

func (n *node) startTrusting(continues bool) {
	c := n.c
	n.store.Reset()
	files, recovered, err := datadir.Open(n.disk, datadir.Identity{ClusterID: 1, MemberID: n.id, Name: n.name},
		datadir.Options{SegmentBytes: 64 << 10, RetainedLogBytes: c.limits.RetainedLogBytes}, replica.Machine(n.store))
	must(err)
	n.files = files
	n.noteLog(wal.Record{Reset: &recovered.Base, Entries: recovered.Entries})
	cfg := replica.Config{
		ClusterID: 1, ID: n.id, Name: n.name, Limits: c.limits, Effects: n, Continues: continues,
		Rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0)), Log: slog.New(slog.NewTextHandler(n, nil)),
		Processor: func() health.Processor { return c.processor },
		Unread:    func() time.Duration { return c.unread[n.name] },
		TimeOfDay: func() int64 { return time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(n.now).UnixMicro() },
	}
	if members.Find(c.founders, n.id) != nil {
		cfg.Roster = c.founders
	}
	n.replica, err = replica.New(cfg, n.store, recovered, n.now)
	must(err)
	n.step()
}

// crash ends the run. Records that it had not synced never reach the disk.
func (n *node) crash() {
	n.replica, n.status, n.records, n.chunks = nil, new(service.Status), nil, nil
	n.clockStopped = false
	n.disk.Kill()
}

// step runs the replica's loop, and its disk, until neither has anything more to do at this time.
func (n *node) step() {
	// A loop may ask for turn after turn until its clock moves.
	const enough = 100
	for range enough {
		next := n.replica.Step(n.now)
		n.status = n.replica.Status()
		n.c.safety.stepped(n)
		if stranded, confirmed := n.replica.MustReload(); stranded {
			n.crash()
			n.startTrusting(confirmed)
			return
		}
		if !n.writeDisk() && next > n.now {
			return
		}
	}
}

func (n *node) writeDisk() (wrote bool) {
	if n.diskHung {
		return false
	}
	records, chunks := n.records, n.chunks
	n.records, n.chunks = nil, nil
	if len(records) > 0 {
		must(n.files.Log.Write(records))
		must(n.files.Log.Sync())
		n.replica.LogSynced(n.lastRecord, n.now)
	}
	for _, chunk := range chunks {
		err := n.chunkErr
		if err == nil {
			err = chunk.WriteTo(n.files.Checkpoints)
		}
		n.replica.ChunkWritten(err, 0, n.now)
	}
	return len(records)+len(chunks) > 0
}

func (n *node) leads() bool { return n.replica != nil && n.replica.Leads() }

func (n *node) noteLog(r wal.Record) {
	if r.Reset != nil {
		n.base, n.log = r.Reset.Index, map[uint64]uint64{r.Reset.Index: r.Reset.Term}
	}
	for _, e := range r.Entries {
		for i := e.GetIndex(); n.log[i] != 0; i++ {
			delete(n.log, i)
		}
		n.log[e.GetIndex()] = e.GetTerm()
	}
}

// Write takes the replica's own log.
func (n *node) Write(line []byte) (int, error) {
	n.c.trace("%s: %s", n.name, line)
	return len(line), nil
}

// The remaining methods are replica.Effects.

func (n *node) Send(to uint64, _ wire.Lane, m *wire.Message) {
	c := n.c
	if d := m.Detour; d != nil {
		to, m = d.To, d.Message // what the script says of two replicas holds for every route between them
	}
	c.safety.sent(n, m)
	i := slices.IndexFunc(c.nodes, func(other *node) bool { return other.id == to })
	if i < 0 {
		return
	}
	data, err := m.MarshalVT()
	must(err)
	p := packet{from: n.name, to: c.nodes[i].name, kind: kindOf(m), data: data}
	if m.Raft != nil {
		n.lastRaft[p.to] = data
	}
	fate := pass
	for _, r := range c.rules {
		if r.matches(p) {
			fate = r.action
		}
	}
	switch fate {
	case pass:
		c.inFlight = append(c.inFlight, p)
	case hold:
		c.held = append(c.held, p)
	case drop:
	}
}

func (n *node) WriteLog(number uint64, r wal.Record) {
	n.noteLog(r)
	n.records, n.lastRecord = append(n.records, r), number
}

func (n *node) WriteChunk(chunk checkpointer.Chunk) { n.chunks = append(n.chunks, chunk) }
func (n *node) SetRoster(r *wire.Roster)            { n.roster = r }
func (*node) Packets(uint64) replica.Packets        { return replica.Packets{} }
func (*node) ReleaseLog(uint64)                     {}
func (*node) DiskCapacity() int64                   { return 1 << 40 }
func (*node) DiskRoom() int64                       { return 1 << 40 }

// safety checks Raft's own properties after every step of every script, and reports each kind of breach once.
type safety struct {
	leaders map[uint64]run    // by term
	applied map[uint64]commit // by index
	report  func(format string, args ...any)
	broken  map[string]bool
	waived  bool // by an operator
}

type run struct {
	name    string
	replica *replica.Replica
}

// A commit is the term of an entry, and a term by which it had been committed.
type commit struct{ term, by uint64 }

func (s *safety) breach(format string, args ...any) {
	if !s.broken[format] && !s.waived {
		s.broken[format] = true
		s.report("UNSAFE: "+format, args...)
	}
}

func (s *safety) stepped(n *node) {
	if index, term := n.store.Applied(); n.store.Whole() {
		first, known := s.applied[index]
		if !known {
			s.applied[index] = commit{term: term, by: max(term, n.status.Term)}
		} else if first.term != term {
			s.breach("%s applied a different entry at an index that was already committed", n.name)
		}
	}
	if !n.replica.Leads() {
		return
	}
	term := n.status.Term
	earlier, known := s.leaders[term]
	if earlier.replica == n.replica {
		return
	}
	if known {
		s.breach("%s leads a term that a run of %s has led", n.name, earlier.name)
	}
	s.leaders[term] = run{n.name, n.replica}
	for index, c := range s.applied {
		if c.by < term && index > n.base && n.log[index] != c.term {
			s.breach("%s leads without an entry that was committed in an earlier term", n.name)
		}
	}
}

func (s *safety) sent(n *node, m *wire.Message) {
	r := m.Raft
	if raftpb.MessageType(r.GetType()) != raftpb.MsgAppResp || r.Reject {
		return
	}
	if n.log[r.Index] > r.Term {
		s.breach("%s acknowledged, to the leader of an earlier term, an entry which that leader never had", n.name)
	}
	for _, unsynced := range n.records {
		if len(unsynced.Entries) > 0 && unsynced.Entries[0].GetIndex() <= r.Index {
			s.breach("%s acknowledged an entry that is not on its disk", n.name)
		}
	}
}
