package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/store"
	"github.com/quarrystone/steadyhand/internal/wire"
)

// A pebbleStore keeps keys, versions and a trimmed history in Pebble, in one of two layouts:
//
//	inline       k+key -> head, value    h+revision -> key, and the head and value that it replaced
//	by revision  k+key -> head           h+revision -> key, the head that it replaced, and its own value
//
// It has no sessions, leases or hash, and no log of its own, all of which flatters it.
type pebbleStore struct {
	db     *pebble.DB
	inline bool

	rev, compacted int64
	history        []past // oldest first
	historyBytes   int
	request        pb.PutRequest
	key, value     []byte
}

// A past is one revision in the history.
type past struct {
	replaced int64
	bytes    int
}

type head struct{ create, mod, version int64 }

const headBytes = 24

var be = binary.BigEndian

func (h head) appendTo(b []byte) []byte {
	return be.AppendUint64(be.AppendUint64(be.AppendUint64(b, uint64(h.create)), uint64(h.mod)), uint64(h.version))
}

func headOf(b []byte) head {
	return head{int64(be.Uint64(b)), int64(be.Uint64(b[8:])), int64(be.Uint64(b[16:]))}
}

func historyKey(rev int64) []byte { return be.AppendUint64([]byte{'h'}, uint64(rev)) }

func openPebble(dir string, inline bool) *pebbleStore {
	o := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, CacheSize: 2 << 30,
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for i := range o.Levels {
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	if inline { // so that compactions need not copy the values
		o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10,
				RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3}
		}
	}
	return &pebbleStore{db: must(pebble.Open(dir, o)), inline: inline, rev: 1, compacted: 1}
}

func (s *pebbleStore) apply(e *wire.Entry, done func([]byte)) {
	b := s.db.NewIndexedBatch()
	for _, c := range e.Batches[0].Commands {
		check(proto.Unmarshal(c.Body, &s.request))
		s.put(b, s.request.Key, s.request.Value)
		done(must(proto.Marshal(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: s.rev}})))
	}
	s.trim(b)
	check(b.Commit(pebble.NoSync))
	check(b.Close())
}

func (s *pebbleStore) put(b *pebble.Batch, key, value []byte) {
	s.rev++
	s.key = append(append(s.key[:0], 'k'), key...)
	s.value = append(binary.AppendUvarint(s.value[:0], uint64(len(key))), key...)
	var old head
	now := head{s.rev, s.rev, 1}
	if stored, closer, err := b.Get(s.key); errors.Is(err, pebble.ErrNotFound) {
		s.value = old.appendTo(s.value)
	} else {
		check(err)
		old, s.value = headOf(stored), append(s.value, stored...)
		now.create, now.version = old.create, old.version+1
		check(closer.Close())
	}
	if !s.inline {
		s.value = append(s.value, value...)
	}
	check(b.Set(historyKey(s.rev), s.value, nil))
	if s.value = now.appendTo(s.value[:0]); s.inline {
		s.value = append(s.value, value...)
	}
	check(b.Set(s.key, s.value, nil))
	cost := 96 + len(key) + len(value) // as the store counts
	s.history, s.historyBytes = append(s.history, past{old.mod, cost}), s.historyBytes+cost
}

func (s *pebbleStore) trim(b *pebble.Batch) {
	const perRangeDeletion = 16384
	for ; s.historyBytes > store.DefaultHistoryBytes; s.history = s.history[1:] {
		s.compacted, s.historyBytes = s.compacted+1, s.historyBytes-s.history[0].bytes
		if s.inline && s.compacted%perRangeDeletion == 0 {
			check(b.DeleteRange(historyKey(s.compacted-perRangeDeletion), historyKey(s.compacted), nil))
		} else if replaced := s.history[0].replaced; !s.inline && replaced != 0 {
			check(b.SingleDelete(historyKey(replaced), nil))
		}
	}
}

func (s *pebbleStore) read(body []byte) []byte {
	var r pb.RangeRequest
	check(proto.Unmarshal(body, &r))
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: s.rev}}
	from := append([]byte{'k'}, r.Key...)
	if len(r.RangeEnd) == 0 {
		stored, closer, err := s.db.Get(from)
		check(err)
		response.Kvs = append(response.Kvs, s.keyValue(r.Key, stored))
		check(closer.Close())
	} else {
		it := must(s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: append([]byte{'k'}, r.RangeEnd...)}))
		for it.First(); it.Valid(); it.Next() {
			response.Kvs = append(response.Kvs, s.keyValue(bytes.Clone(it.Key()[1:]), must(it.ValueAndErr())))
		}
		check(it.Close())
	}
	response.Count = int64(len(response.Kvs))
	return must(proto.Marshal(response))
}

func (s *pebbleStore) keyValue(key, stored []byte) *mvccpb.KeyValue {
	h, value := headOf(stored), stored[headBytes:]
	if !s.inline {
		record, closer, err := s.db.Get(historyKey(h.mod))
		check(err)
		defer closer.Close()
		length, n := binary.Uvarint(record)
		value = record[n+int(length)+headBytes:]
	}
	return &mvccpb.KeyValue{Key: key, CreateRevision: h.create, ModRevision: h.mod, Version: h.version, Value: bytes.Clone(value)}
}

// settle lets the compactions that the filling caused finish.
func (s *pebbleStore) settle() {
	check(s.db.Flush())
	for time.Sleep(time.Second); s.db.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *pebbleStore) diskBytes() uint64 { return s.db.Metrics().DiskSpaceUsage() }
