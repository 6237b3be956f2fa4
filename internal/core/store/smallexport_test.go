package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// fleetStore has a lease, a session and a kept result for each worker.
func fleetStore(t testing.TB, workers, resultBytes int) *Store {
	s := newStore(t)
	for i := range workers {
		s.leases.Grant(lease.Lease{ID: int64(i + 1), TTL: 10}, false)
		admitted, _ := s.sessions.Admit(&api.Command{Session: uint64(i + 1), Sequence: 1}, 0, nil, 0, 0)
		s.sessions.Keep(admitted, 1, 0, session.Result{Body: make([]byte, resultBytes)})
	}
	return s
}

// churn changes leases, sessions and results. Package session tests the rarer changes.
func churn(s *Store, rng *rand.Rand, steps int) {
	ss := &s.sessions
	for range steps {
		id := uint64(1 + rng.IntN(300))
		switch rng.IntN(9) {
		case 3, 4:
			if s.leases.Has(int64(id)) {
				s.leases.Remove(int64(id))
			}
			s.leases.Grant(lease.Lease{ID: int64(id), TTL: int64(2 + rng.IntN(100))}, false)
		default:
			uses := ss.Digest().Uses
			c := &api.Command{Session: id, Sequence: uses + 1, LowestUnanswered: uint64(rng.IntN(2)) * uses}
			if admitted, _ := ss.Admit(c, uint32(id%3), s.auth, 0, s.clock); admitted != nil {
				results := []session.Result{{Body: []byte("short")}, {Body: fmt.Appendf(nil, "%99d", c.Sequence)}, {Err: rpctypes.ErrGRPCKeyNotFound}}
				ss.Keep(admitted, c.Sequence, uint32(id%3), results[rng.IntN(3)])
			}
		}
	}
}

func TestTheSmallStateIsSentAsItWasWhileItChanges(t *testing.T) {
	type copying struct {
		to    *Store
		at    Cursor
		hash  uint64
		parts int
	}
	for seed := range uint64(40) {
		rng, from := rand.New(rand.NewPCG(seed, 0)), newStore(t)
		from.auth = twoRoots()
		churn(from, rng, 2000)
		copies := []*copying{{to: newStore(t)}, {to: newStore(t)}, {to: newStore(t)}}
		for len(copies) > 0 {
			churn(from, rng, rng.IntN(20))
			i := rng.IntN(len(copies))
			c := copies[i]
			chunk, err := from.Export(c.at, make([]byte, 0, 400))
			if c.parts++; err != nil || chunk.Current != (c.parts == 1) || len(chunk.Data) > 600 {
				t.Fatalf("seed %d: part %d has %d bytes; current %v, %v", seed, c.parts, len(chunk.Data), chunk.Current, err)
			} else if chunk.Current {
				c.hash = from.Hash()
			}
			if c.at, _, err = c.to.Import(chunk.Data); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if !chunk.Final {
				continue
			}
			if c.parts < 10 || c.to.Hash() != c.hash {
				t.Fatalf("seed %d: after %d parts the copy is not the state at the first", seed, c.parts)
			}
			copies = slices.Delete(copies, i, i+1)
		}
		if n := len(from.exporter.unfinished) + from.sessions.Exports(); n != 0 {
			t.Fatalf("seed %d: %d finished exports are still kept", seed, n)
		}
	}
}

func TestASmallStateThatCannotGoOnStartsAgain(t *testing.T) {
	part := func(from *Store, at Cursor) Chunk {
		chunk, err := from.Export(at, make([]byte, 0, 400))
		if err != nil {
			t.Fatal(err)
		}
		return chunk
	}
	for name, interrupt := range map[string]func(from *Store, at Cursor) *Store{
		"another donor": func(*Store, Cursor) *Store { return fleetStore(t, 100, 50) },
		"a lost part":   func(from *Store, at Cursor) *Store { part(from, at); return from },
		"idleness": func(from *Store, _ Cursor) *Store {
			from.exporter.expire(from.clock + smallExportIdleMillis + 1)
			return from
		},
		"newer exports": func(from *Store, _ Cursor) *Store {
			for range maxSmallExports {
				_, _ = from.Export(nil, make([]byte, 0, 500))
			}
			return from
		},
	} {
		from, to := fleetStore(t, 100, 50), newStore(t)
		at, _, _ := to.Import(part(from, nil).Data)
		from = interrupt(from, at)
		again := part(from, at)
		if _, _, err := to.Import(again.Data); err != nil || !again.Current {
			t.Fatalf("%s: current %v, %v", name, again.Current, err)
		}
		skipped := part(from, again.Next)
		if _, _, err := to.Import(part(from, skipped.Next).Data); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: a part out of order gave %v", name, err)
		}
		if transfer(t, from, to, again.Next, 400); to.Hash() != from.Hash() {
			t.Errorf("%s: the states differ", name)
		}
		if from.sessions.Exports() != len(from.exporter.unfinished) {
			t.Errorf("%s: the sessions still follow an export that was dropped", name)
		}
	}
}

func TestASmallStateOfTheOldestFormatIsRead(t *testing.T) {
	from, to := fleetStore(t, 100, 50), newStore(t)
	chunk, _ := from.Export(nil, nil)
	noneWithdrawable, _ := from.locks.WithdrawableStage(lockqueue.Rules{})(nil, 1)
	old := slices.Delete(chunk.Data[:len(chunk.Data)-crc32.Size], chunkHeaderBytes, chunkHeaderBytes+progressBytes+len(noneWithdrawable))
	newer := from.exportDeletions(from.exporter.appendFloorsAndSkips(from.exportLineage(nil))) // that format had none of these
	at := bytes.LastIndex(old, newer)
	old = slices.Delete(old, at, at+len(newer))
	var unstamped []byte
	leases := from.leases.Snapshot()
	for i := range leases.Len() {
		l := leases.At(i)
		unstamped = codec.AppendNumbers(unstamped, l.ID, l.TTL, l.Deadline)
	}
	stamped, _ := from.leases.Stage()(nil, len(old))
	old = bytes.Replace(old, stamped, unstamped, 1)
	old[0] = version.OldestState
	_, final, err := to.Import(binary.LittleEndian.AppendUint32(old, crc32.Checksum(old, castagnoli)))
	if err != nil || !final || to.Hash() != from.Hash() {
		t.Errorf("final %v, %v", final, err)
	}
}

// Only the quota limits the leases, and fifty million of them pass a gigabyte. To be quick, both ends
// here take it that so much has already gone by.
func TestASmallStateOfAnySizeCanBeReadBack(t *testing.T) {
	const passed = 1 << 30
	from, to := fleetStore(t, 1000, 10), newStore(t)
	var at Cursor
	for part, final := 0, false; !final; part++ {
		if part == 1 {
			small := from.exporter.unfinished[0]
			small.sent.Bytes += passed
			at, to.importer.arrived = small.header.cursorAfter(cursorDetail{small: small.sent}), small.sent
		}
		chunk, err := from.Export(at, make([]byte, 0, 4<<10))
		if err == nil {
			at, final, err = to.Importer().Receive(chunk.Data)
		}
		if err != nil {
			t.Fatalf("part %d: %v", part, err)
		}
	}
	if done, err := to.Importer().Finish(1); !done || to.Hash() != from.Hash() {
		t.Errorf("the import ended with another state: %v", err)
	}
}
