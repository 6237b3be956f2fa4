package sim

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// The keys come in ranges, each with its own use.
const (
	registers checker.Key = 0x100 * (iota + 1) // put, swapped and deleted
	counters                                   // only put, so their versions count the puts
	watched                                    // only put
	scripted                                   // for Put and Get
	jobs                                       // each has a new name

	leased checker.Key = 1 << 24 // one for each lease

	registerKeys = 12
	counterKeys  = 4
	watchedKeys  = 200
	liveJobs     = 30

	leaseSeconds = 2
)

// A workload makes up the requests.
type workload struct {
	lastValue                uint64
	modified                 map[checker.Key]int64 // as last read, for swaps
	leases                   int64
	jobsCreated, jobsDeleted checker.Key
	leasedAs                 map[checker.Key]checker.Op // the put of each leased key
	rangedChanges            []rangedChange
}

func keyBytes(k checker.Key) []byte { return binary.BigEndian.AppendUint32(nil, uint32(k)) }
func keyOf(b []byte) checker.Key    { return checker.Key(binary.BigEndian.Uint32(b)) }

func command(op api.Op, body proto.Message) *api.Command {
	encoded, err := proto.Marshal(body)
	if err != nil {
		panic(err)
	}
	return &api.Command{Op: op, Body: encoded}
}

func decode[T proto.Message](body []byte, into T) T {
	if err := proto.Unmarshal(body, into); err != nil {
		panic(err)
	}
	return into
}

func (cs *clients) startWorkload() {
	cs.workload = workload{modified: map[checker.Key]int64{}, leasedAs: map[checker.Key]checker.Op{}}
	if cs.load.Every > 0 {
		cs.arrive()
	}
	for range cs.load.LeaseHolders {
		cs.c.After(cs.c.upTo(time.Second), cs.holdLease)
	}
}

func (cs *clients) arrive() {
	c, n := cs.c, 1
	if cs.stopped {
		return
	}
	if cs.load.Burst > 0 && c.chance(0.02) {
		n += c.rand.IntN(cs.load.Burst)
	}
	s := pick(c.rand, cs.sessions...)
	for ; n > 0 && cs.outstanding < cs.load.MaxOutstanding; n-- {
		if c.chance(cs.load.Stock) {
			cs.submit(cs.requestOf(nil), nil, pick(c.rand, c.Machines...))
		} else {
			cs.submit(cs.requestOf(s), s, nil)
		}
	}
	c.After(c.gap(cs.load.Every), cs.arrive)
}

// requestOf makes up a session's next request, or a stock client's.
func (cs *clients) requestOf(s *session) *request {
	r := cs.anyRequest()
	if cs.users != nil {
		cs.users.sign(r, s)
	}
	return r
}

func (cs *clients) anyRequest() *request {
	if cs.load.Ranges > 0 && cs.c.chance(cs.load.Ranges) {
		return cs.rangeRequest()
	}
	if cs.load.Costly > 0 && cs.c.chance(cs.load.Costly) {
		return cs.costlyRequest()
	}
	if cs.c.chance(cs.load.Jobs) {
		return cs.jobRequest()
	}
	among := func(first checker.Key, n int) checker.Key { return first + checker.Key(cs.c.rand.IntN(n)) }
	switch n := cs.c.rand.IntN(100); {
	case n < 30:
		return cs.put(checker.Put, among(watched, watchedKeys), 0)
	case n < 45:
		return cs.put(checker.Put, among(registers, registerKeys), 0)
	case n < 55:
		return cs.put(checker.Increment, among(counters, counterKeys), 0)
	case n < 63:
		return cs.swap(among(registers, registerKeys))
	case n < 73:
		return cs.delete(among(registers, registerKeys))
	case n < 78:
		return cs.get(among(counters, counterKeys), 0)
	case n < 80:
		return cs.get(among(watched, watchedKeys/4), scripted)
	}
	return cs.get(among(registers, registerKeys), 0)
}

// jobRequest creates a key with a new name, deletes the oldest such key, or reads one of any age.
func (cs *clients) jobRequest() *request {
	w := &cs.workload
	switch {
	case w.jobsCreated > 0 && cs.c.chance(0.1):
		return cs.get(jobs+checker.Key(cs.c.rand.IntN(int(w.jobsCreated))), 0)
	case w.jobsCreated-w.jobsDeleted < liveJobs:
		w.jobsCreated++
		return cs.put(checker.Put, jobs+w.jobsCreated-1, 0)
	}
	w.jobsDeleted++
	return cs.delete(jobs + w.jobsDeleted - 1)
}

// newValue returns a value that names its writer.
func (cs *clients) newValue() (uint64, []byte) {
	cs.workload.lastValue++
	value := make([]byte, 8+cs.c.rand.IntN(cs.load.ValueBytes+1))
	binary.BigEndian.PutUint64(value, cs.workload.lastValue)
	return cs.workload.lastValue, value
}

func (cs *clients) put(kind checker.Kind, key checker.Key, lease int64) *request {
	id, value := cs.newValue()
	return &request{
		op:      checker.Op{Kind: kind, Key: key, Value: id, Lease: lease},
		command: command(api.Op_OP_PUT, &pb.PutRequest{Key: keyBytes(key), Value: value, Lease: lease, PrevKv: kind == checker.Increment}),
		finish: func(op *checker.Op, a service.Answer) {
			if a.Err != nil { // the lease had gone
				*op = checker.Op{Kind: checker.Renew, Outcome: checker.Refused, Lease: lease, Sent: op.Sent, Done: op.Done}
				return
			}
			response := decode(a.Body, new(pb.PutResponse))
			op.Revision, op.Version = response.Header.Revision, response.PrevKv.GetVersion()+1
		},
	}
}

// get reads a key, or else the range from it up to end, of which only that key is checked.
func (cs *clients) get(key, end checker.Key) *request {
	read := &pb.RangeRequest{Key: keyBytes(key)}
	if end != 0 {
		read.RangeEnd = keyBytes(end)
	}
	return &request{
		op: checker.Op{Kind: checker.Get, Key: key}, command: command(api.Op_OP_RANGE, read),
		finish: func(op *checker.Op, a service.Answer) {
			response := decode(a.Body, new(pb.RangeResponse))
			cs.saw(op, response.Header.Revision, response.Kvs)
		},
	}
}

// saw makes op the read that it amounted to.
func (cs *clients) saw(op *checker.Op, revision int64, kvs []*mvccpb.KeyValue) {
	*op = checker.Op{Kind: checker.Get, Key: op.Key, Sent: op.Sent, Done: op.Done, Revision: revision}
	if len(kvs) > 0 && keyOf(kvs[0].Key) == op.Key {
		op.Value, op.Modified, op.Version = binary.BigEndian.Uint64(kvs[0].Value), kvs[0].ModRevision, kvs[0].Version
	}
	cs.workload.modified[op.Key] = op.Modified
}

func (cs *clients) swap(key checker.Key) *request {
	id, value := cs.newValue()
	name, modified := keyBytes(key), cs.workload.modified[key]
	return &request{
		op: checker.Op{Kind: checker.Swap, Key: key, Value: id, Modified: modified},
		command: command(api.Op_OP_TXN, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: name, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modified}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: name, Value: value}}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: name}}}},
		}),
		finish: func(op *checker.Op, a service.Answer) {
			response := decode(a.Body, new(pb.TxnResponse))
			if op.Revision = response.Header.Revision; !response.Succeeded {
				cs.saw(op, op.Revision, response.Responses[0].GetResponseRange().Kvs)
			}
		},
	}
}

func (cs *clients) delete(key checker.Key) *request {
	return &request{
		op: checker.Op{Kind: checker.Delete, Key: key}, command: command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: keyBytes(key)}),
		finish: func(op *checker.Op, a service.Answer) {
			response := decode(a.Body, new(pb.DeleteRangeResponse))
			if op.Revision = response.Header.Revision; response.Deleted == 0 {
				cs.saw(op, op.Revision, nil)
			}
		},
	}
}

// holdLease takes a lease, puts a key under it, and renews it until it abandons it for another.
func (cs *clients) holdLease() {
	if cs.load.LeaseHolders == 0 {
		return
	}
	cs.workload.leases++
	id, s := cs.workload.leases, cs.trusted()
	cs.submit(&request{
		op:      checker.Op{Kind: checker.Renew, Lease: id, TTL: leaseSeconds * time.Second},
		command: grantOf(id),
		finish: func(*checker.Op, service.Answer) {
			put := cs.put(checker.Put, leased+checker.Key(id), id)
			cs.workload.leasedAs[put.op.Key] = put.op
			cs.submit(put, s, nil)
			cs.renewLater(id, s)
		},
	}, s, nil)
}

func (cs *clients) renewLater(id int64, s *session) {
	cs.c.After(cs.c.upTo(leaseSeconds*time.Second*3/4), func() {
		if cs.load.LeaseHolders == 0 || cs.c.chance(0.25) {
			cs.holdLease()
			return
		}
		cs.submit(&request{
			op:      checker.Op{Kind: checker.Renew, Lease: id, TTL: leaseSeconds * time.Second},
			command: command(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: id}),
			finish: func(op *checker.Op, a service.Answer) {
				if decode(a.Body, new(pb.LeaseKeepAliveResponse)).TTL > 0 {
					cs.renewLater(id, s)
					return
				}
				op.Outcome = checker.Refused
				cs.holdLease()
			},
		}, s, nil)
	})
}

// noteLateRenewal takes the answer to a further copy of a renewal, which has no kept result to repeat. If it says that the
// lease lives, then the lease must for a TTL from the first sending. But it is still abandoned as of the first answer.
func (cs *clients) noteLateRenewal(op checker.Op, a service.Answer) {
	if a.Body == nil || cs.c.tamper != nil {
		return
	}
	op.Outcome = checker.OK
	if decode(a.Body, new(pb.LeaseKeepAliveResponse)).TTL == 0 {
		op.Outcome, op.Done = checker.Refused, cs.c.now
	}
	cs.history = append(cs.history, op)
}

// noteChange records the reads of a perfect client, just before and just after a leased key
// goes, so that the history has the exact time of every expiry.
func (cs *clients) noteChange(change store.Change) {
	if cs.users != nil {
		cs.users.noteChange(change)
	}
	cs.workload.noteRanged(change)
	key := keyOf(change.Key())
	put, isLeased := cs.workload.leasedAs[key]
	switch now := cs.c.now; {
	case !isLeased:
	case !change.Deleted():
		put.Revision = change.Revision()
		cs.workload.leasedAs[key] = put
	default:
		cs.history = append(cs.history,
			checker.Op{Kind: checker.Get, Key: key, Sent: now, Done: now, Revision: change.Revision() - 1, Value: put.Value, Modified: put.Revision},
			checker.Op{Kind: checker.Get, Key: key, Sent: now, Done: now, Revision: change.Revision()})
	}
}

// call makes one attempt through m, and lets time pass until it has ended.
func (c *Cluster) call(m *Machine, r *request) checker.Op {
	c.clients.submit(r, nil, m)
	c.RunUntil(2*stockTimeout, func() bool { return r.done })
	return r.op
}

// Put writes a new value to a key through m. It returns the value if that was acknowledged,
// and otherwise 0.
func (c *Cluster) Put(m *Machine, key uint8) uint64 {
	if op := c.call(m, c.clients.put(checker.Put, scripted+checker.Key(key), 0)); op.Outcome == checker.OK {
		return op.Value
	}
	return 0
}

// Get reads through m what Put wrote, which is 0 if nothing.
func (c *Cluster) Get(m *Machine, key uint8) (value uint64, answered bool) {
	op := c.call(m, c.clients.get(scripted+checker.Key(key), 0))
	return op.Value, op.Outcome == checker.OK
}
