package store

import (
	"errors"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
)

func moveTo(s *Store, cluster uint32) {
	roster := &wire.Roster{Version: 2, Members: []*wire.Member{{Id: 1}}, ClusterVersion: cluster}
	apply(s, &wire.Entry{Change: &wire.Change{Roster: roster}})
}

func addressOf(lease int64) net.Addr {
	return &net.TCPAddr{IP: net.IP{192, 0, 2, 1}, Port: int(uint16(lease))}
}

func grantHeld(s *Store, lease int64) {
	grant := command(&pb.LeaseGrantRequest{ID: lease, TTL: 5})
	grant.NameHolder(addressOf(lease))
	apply(s, entryOf(grant))
}

func TestHoldersBeginAtOneEntryAndEndWithTheirLeases(t *testing.T) {
	s, old, copied := newStore(t), newStore(t), newStore(t)
	old.LimitVersion(version.First)
	grantHeld(s, 1000)
	transfer(t, s, old, nil, 256)
	at := transfer(t, old, copied, nil, 256)

	moveTo(s, version.LeaseHolders)
	for lease := int64(-99); lease < 100; lease += 2 {
		grantHeld(s, lease)
	}
	s.Refound() // It drops the roster, and must keep the version.
	transfer(t, s, copied, at, 256)
	for lease := int64(-99); lease < 100; lease += 2 {
		if got, _ := copied.LeaseView().Holder(lease); got != (lessor.Holder{Client: addressOf(lease).String()}) {
			t.Fatalf("lease %d is held by %+v", lease, got)
		}
	}
	if got, found := copied.LeaseView().Holder(1000); found || copied.ClusterVersion() != version.LeaseHolders {
		t.Errorf("at version %d, the older lease is held by %+v", copied.ClusterVersion(), got)
	}
	chunk, _ := s.Export(nil, nil)
	if _, _, err := old.Import(chunk.Data); !errors.As(err, new(*version.FormatError)) || !old.Whole() {
		t.Errorf("the old program's import gave %v", err)
	}

	must[*pb.LeaseRevokeResponse](t, s, &pb.LeaseRevokeRequest{ID: 1})
	elapse(s, 10_000)
	if holders, bytes := s.leases.Holders(); s.Leases() != 0 || holders+bytes != 0 {
		t.Errorf("%d leases are left, and %d holders of %d bytes", s.Leases(), holders, bytes)
	}
}

func TestAStoreStopsAtAVersionBeyondItsProgram(t *testing.T) {
	s := newStore(t)
	moveTo(s, version.Newest+1)
	apply(s, entryOf(command(putOf([]byte("k"), 1))))
	if s.Outdated() == nil || s.Revision() != 1 {
		t.Errorf("it went on to revision %d", s.Revision())
	}
	if _, err := run(t, s, everything()); !errors.Is(err, api.ErrNotServing) {
		t.Errorf("a read gave %v", err)
	}
	if _, err := s.Export(nil, nil); err == nil {
		t.Error("it was exported")
	}
}

func TestAnExportMaySpanTheFinalize(t *testing.T) {
	for finalizeAfter, spanned := 0, true; spanned; finalizeAfter++ {
		spanned = exportAcrossRise(t, finalizeAfter, version.First, version.LeaseHolders)
	}
}

// exportAcrossRise raises the cluster version after so many chunks, and reports whether there were as many.
func exportAcrossRise(t *testing.T, riseAfter int, from, to uint32) (spanned bool) {
	s, copied := newStore(t), newStore(t)
	moveTo(s, from)
	for lease := range int64(60) {
		grantHeld(s, lease+1)
		apply(s, entryOf(command(putOf(keyName(int(lease)), 1))))
	}
	hashes := map[uint32]uint64{from: s.Hash()}
	var at Cursor
	for chunks, final := 0, false; !final; chunks++ {
		if chunks == riseAfter {
			moveTo(s, to)
			grantHeld(s, 1000)
			hashes[to], spanned = s.Hash(), true
		}
		chunk, err := s.Export(at, make([]byte, 0, 256))
		if err == nil {
			at, final, err = copied.Import(chunk.Data)
		}
		if err != nil {
			t.Fatalf("finalized after %d chunks: %v", riseAfter, err)
		}
	}
	if copied.Hash() != hashes[copied.ClusterVersion()] {
		t.Fatalf("finalized after %d chunks, the copy is not the state at version %d", riseAfter, copied.ClusterVersion())
	}
	return spanned
}
