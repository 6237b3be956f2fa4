package sim

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/watch"
)

// auditTime is how long the replicas get to answer an audit.
const auditTime = 200 * time.Millisecond

// everyKey is both ends of the range that covers all keys.
var everyKey = []byte{0}

// A recollection is what one replica says of the past. It is the sink of a watch from the first revision.
type recollection struct {
	said   map[string]string // answers, by question
	asked  []string          // the questions that were answered, in order
	stream *watch.Stream
}

// Audit asks every running replica for all keys at each revision that the leader keeps, for a watch from the first,
// and for a backup. It returns an error if any answer differs from the leader's. Unlike the ledger and the
// clients' history, this holds after an accepted risk or a restore: writes may be lost, but whoever
// answers must tell the same story. A replica that is cut off cannot know better, so none may be.
func (c *Cluster) Audit() error {
	leader := c.Leader()
	if leader == nil {
		return fmt.Errorf("there is no leader%s", c.describe())
	}
	recollections := make([]*recollection, len(c.Machines))
	for i, m := range c.Machines {
		recollections[i] = m.recollect(max(leader.store.Compacted(), 1), leader.store.Revision())
	}
	c.Run(auditTime)
	want := recollections[leader.index]
	if len(want.asked) == 0 {
		return fmt.Errorf("the leader answered nothing%s", c.describe())
	}
	for i, got := range recollections {
		for _, question := range got.asked {
			expected, known := want.said[question]
			if known && got.said[question] != expected {
				return fmt.Errorf("%s: %s gave %s, and the leader %s",
					question, c.Machines[i].name, got.said[question], expected)
			}
		}
	}
	return nil
}

func (m *Machine) recollect(from, upTo int64) *recollection {
	a, p := &recollection{said: map[string]string{}}, m.process
	if p == nil {
		return a
	}
	p.post(input{do: func(now time.Duration) {
		for revision := from; revision <= upTo; revision++ {
			read := &pb.RangeRequest{Key: everyKey, RangeEnd: everyKey, Revision: revision, Serializable: true}
			p.submit(command(api.Op_OP_RANGE, read), store.StaleRead, false, now, func(answer service.Answer) {
				a.noteRead("a read", revision, answer.Body, answer.Err)
			})
		}
		a.backUp(p, store.New(), nil)
	}})
	p.onStateLoop(func(loop *state.Loop) {
		a.stream = loop.OpenWatch(a)
		if a.stream != nil {
			create := &pb.WatchCreateRequest{Key: everyKey, RangeEnd: everyKey, StartRevision: from}
			a.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		}
	})
	m.c.After(auditTime, func() {
		if a.stream != nil && p.alive() {
			p.onStateLoop(func(*state.Loop) { a.stream.Close() })
		}
	})
	return a
}

// backUp copies the replica's state into a store, as a backup and its restore would, and reads that.
func (a *recollection) backUp(p *process, into *store.Store, from store.Cursor) {
	p.replica.Export(replica.Export{Cursor: from, Done: func(chunks []store.Chunk, err error) {
		final := false
		for ; err == nil && len(chunks) > 0; chunks = chunks[1:] {
			from, final, err = into.Import(chunks[0].Data)
		}
		if err == nil && !final {
			a.backUp(p, into, from)
			return
		}
		for revision := max(into.Compacted(), 1); err == nil && revision <= into.Revision(); revision++ {
			read := command(api.Op_OP_RANGE, &pb.RangeRequest{Key: everyKey, RangeEnd: everyKey, Revision: revision})
			result, _ := into.Read(read.Op, read.Body).Step(1 << 30)
			a.noteRead("a backup", revision, result.Body, result.Err)
		}
		into.Close()
	}})
}

func (a *recollection) noteRead(of string, revision int64, body []byte, err error) {
	if err == nil {
		a.note(fmt.Sprintf("%s at revision %d", of, revision), decode(body, new(pb.RangeResponse)).Kvs...)
	}
}

func (a *recollection) note(question string, kvs ...*mvccpb.KeyValue) {
	if _, repeated := a.said[question]; !repeated {
		a.asked = append(a.asked, question)
	}
	a.said[question] += "["
	for _, kv := range kvs {
		a.said[question] += fmt.Sprintf("(%x=%.8x@%d)", kv.Key, kv.Value, kv.ModRevision)
	}
	a.said[question] += "]"
}

// Send implements service.WatchSink.
func (a *recollection) Send(head, events []byte) (room bool) {
	for _, e := range decode(slices.Concat(head, events), new(pb.WatchResponse)).Events {
		a.note(fmt.Sprintf("a watch at revision %d", e.Kv.ModRevision), e.Kv)
	}
	return true
}

// End implements service.WatchSink.
func (a *recollection) End(error) { a.stream = nil }
