package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestAStoreThatShedsFollowsTheLogOrKnowsThatItHasNot(t *testing.T) {
	var shed, misread int
	checkUntil(t, func() bool { return shed > 0 && misread > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New()}, sliceKeys: rapid.Int64Range(0, 2).Draw(t, "slice")}
		whole, small := c.replicas[0], c.replicas[1]
		defer whole.Close()
		defer small.Close()
		limit := rapid.Int64Range(1, 4000).Draw(t, "limit")
		for i := range 150 {
			c.extend()
			got := apply(small, c.log[i])
			if small.Shedder().Misread() {
				misread++
				return
			}
			if string(got.Body) != string(c.results[i].Body) || small.Hash() != whole.Hash() {
				t.Fatalf("entry %d gave %v, want %v", i+1, got, c.results[i])
			}
			tidy(small)
			small.Shedder().Shed(limit, 0)
		}
		if rev := small.Shedder().TrimTo(); rev != 0 {
			shed++
			if !small.LacksHistory() {
				t.Fatal("it does not know what it lacks")
			}
			whole.raiseCompacted(rev - 1)
			if whole.HistoryBytes() <= limit {
				t.Fatalf("it has shed within the last %d bytes", whole.HistoryBytes())
			}
			whole.raiseCompacted(rev)
			small.raiseCompacted(rev)
		}
		sameHistory(t, small, whole)
		audit(t, small)
	})
	if shed == 0 || misread == 0 {
		t.Errorf("%d stores shed, and %d misread; the test needs both", shed, misread)
	}
}

func TestASecondReplayShedsAllButWhatTheLogReads(t *testing.T) {
	saved := 0
	checkUntil(t, func() bool { return saved > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}, sliceKeys: rapid.Int64Range(0, 2).Draw(t, "slice")}
		whole, first, second := c.replicas[0], c.replicas[1], c.replicas[2]
		defer whole.Close()
		defer first.Close()
		defer second.Close()
		for range 150 {
			c.extend()
		}
		second.Shedder().Spare(whole.Shedder().Read())
		for i, entry := range c.log {
			apply(first, entry)
			if got := apply(second, entry); second.Shedder().Misread() || string(got.Body) != string(c.results[i].Body) {
				t.Fatalf("entry %d gave %v, want %v", i+1, got, c.results[i])
			}
			for _, s := range []*Store{first, second} {
				tidy(s)
				s.Shedder().Shed(1, 0)
			}
		}
		if first.Shedder().Misread() && second.hollowUntil != 0 {
			saved++
		}
	})
	if saved == 0 {
		t.Error("no log read what would have been shed")
	}
}

// B730. Hollow records also reach a store by way of a checkpoint or a copy.
func TestACopyOfAShedStoreKnowsWhatItLacks(t *testing.T) {
	shed := newStore(t)
	for range 10 {
		must[proto.Message](t, shed, putOf(keyName(0), 1000))
	}
	shed.Shedder().Shed(3000, 0)
	copied := transferred(t, shed)
	trimTo := copied.Shedder().TrimTo()
	if want := shed.Shedder().TrimTo(); trimTo != want || want == 0 {
		t.Errorf("as leader the copy would trim to %d, and the original to %d", trimTo, want)
	}
	misreads := func(rev int64) bool {
		must[proto.Message](t, copied, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(1), 1)}},
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: keyName(0), Revision: rev}}},
		}})
		return copied.Shedder().Misread()
	}
	if misreads(shed.hollowUntil) {
		t.Error("a read of the oldest whole value counts as a misreading")
	}
	if !misreads(shed.hollowUntil - 1) {
		t.Error("an entry read a hollow value unnoticed")
	}
}
