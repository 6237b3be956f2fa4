package watch

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// batchBytes is the size at which a response takes no further revision.
	batchBytes = 512 << 10
	// stepBytes and stepChanges are the most that is encoded for one response in one step.
	stepBytes   = 1 << 20
	stepChanges = 4096
	// fragmentBytes is etcd's size for splitting a response, for watchers that allow it.
	fragmentBytes = service.DefaultRequestBytes + 512<<10

	maxHeadBytes   = 128 // without a cancel reason
	headBlockBytes = 4 << 10
)

// A head is a WatchResponse without its events.
type head struct {
	rev, id, compacted          int64
	created, canceled, fragment bool
	reason                      string
}

// encodeHead carves heads out of shared blocks, since one event can need thousands.
func (h *Hub) encodeHead(r head) []byte {
	if cap(h.block) < maxHeadBytes {
		h.block = make([]byte, 0, headBlockBytes)
	}
	cluster, member, term := h.header()
	b := append(protowire.AppendTag(h.block, etcdfield.Header, protowire.BytesType), 0)
	b = appendNumber(b, etcdfield.HeaderCluster, cluster)
	b = appendNumber(b, etcdfield.HeaderMember, member)
	b = appendNumber(b, etcdfield.HeaderRevision, uint64(r.rev))
	b = appendNumber(b, etcdfield.HeaderTerm, term)
	b[1] = byte(len(b) - 2)
	b = appendNumber(b, etcdfield.WatchID, uint64(r.id))
	b = appendNumber(b, etcdfield.WatchCreated, protowire.EncodeBool(r.created))
	b = appendNumber(b, etcdfield.WatchCanceled, protowire.EncodeBool(r.canceled))
	b = appendNumber(b, etcdfield.WatchCompacted, uint64(r.compacted))
	if r.reason != "" {
		b = protowire.AppendString(protowire.AppendTag(b, etcdfield.WatchReason, protowire.BytesType), r.reason)
	}
	b = appendNumber(b, etcdfield.WatchFragment, protowire.EncodeBool(r.fragment))
	h.block = b[len(b):]
	return b[:len(b):len(b)]
}

func appendNumber(b []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), v)
}

// A view is the options that decide how a watcher's events are encoded.
type view uint8

const (
	prevKV view = 1 << iota
	noPut
	noDelete
	viewCount
)

func (v view) admits(c store.Change) bool {
	if c.Deleted() {
		return v&noDelete == 0
	}
	return v&noPut == 0
}

func (v view) hasPrevious(c store.Change, bare int64) bool {
	return v&prevKV != 0 && c.Revision() > bare
}

// A batch is the events of one response, which many streams may share.
type batch struct {
	*payload
	through int64 // the last revision covered
	last    int64 // that of the last event, after which a client resumes
	changes int   // how many are covered
}

// measureBatch finds the whole revisions, from the start of changes, that make a response of at most
// limit bytes. There may be none. Changes up to the revision bare go without their previous value.
func measureBatch(changes []store.Change, v view, bare int64, limit int) (count, size int) {
	total := 0
	for i, c := range changes {
		if v.admits(c) {
			total += c.EventSize(v.hasPrevious(c, bare))
		}
		if total > limit {
			break
		}
		if i+1 == len(changes) || changes[i+1].Revision() != c.Revision() {
			count, size = i+1, total
		}
		if size >= batchBytes {
			break
		}
	}
	return count, size
}

// encodeBatch encodes the changes that measureBatch has chosen, unless the lane holds their events already.
func (l *lane) encodeBatch(changes []store.Change, v view, bare int64, size int) *batch {
	selected := l.hub.selectBatch(changes, v, bare, size)
	b := &batch{payload: cmp.Or(l.payloads[selected], l.fresh[selected]), through: changes[len(changes)-1].Revision(), changes: len(changes)}
	isEncoded := b.payload != nil && len(b.events) == size
	if !isEncoded {
		b.payload = &payload{selection: selected, events: make([]byte, 0, size)}
		if selected.size > 0 {
			l.fresh[selected] = b.payload
		}
	}
	for _, c := range changes {
		if !v.admits(c) {
			continue
		}
		b.last = c.Revision()
		if !isEncoded {
			b.events = c.AppendEvent(b.events, v.hasPrevious(c, bare))
		}
	}
	return b
}
