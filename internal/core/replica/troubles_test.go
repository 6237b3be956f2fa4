package replica_test

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func (n *node) troubles() string { return strings.Join(n.status.Troubles, "; ") }

func TestHungDisksOnAMajorityAreReported(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3 \n run 10s \n hang-disk r1 r2 \n run 2s")
	for _, n := range s.nodes {
		if n.status.Stalled || n.troubles() != "" {
			t.Errorf("after two seconds %s says %q", n.name, n.troubles())
		}
	}
	s.play(t, "run 5s")
	for _, n := range s.nodes {
		if !n.status.Stalled || strings.Contains(n.troubles(), "full or hung") != n.diskHung {
			t.Errorf("%s says %q, and is stalled: %t", n.name, n.troubles(), n.status.Stalled)
		}
	}
	s.play(t, "resume-disk r1 r2 \n run 100ms")
	for _, n := range s.nodes {
		if n.status.Stalled || n.troubles() != "" {
			t.Errorf("with the disks back %s says %q", n.name, n.troubles())
		}
	}
}

// A twin runs under a member's name at another address. It can send, but nothing reaches it.
func TestATwinIsReportedAndNotBelieved(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3 \n run 1s")
	r1, believed := s.node("r1"), 0
	for i := range 100 {
		r1.replica.Receive(3, &wire.Message{Boot: 99, Report: &wire.Report{SentAt: int64(1 + i), Applied: 1}}, r1.now)
		if r1.step(); r1.status.Members[2].Applied == 1 {
			believed++
		}
		s.runUntil(50*time.Millisecond, func() bool { return false })
	}
	if believed > 5 || !strings.Contains(r1.troubles(), "two processes claim to be r3") {
		t.Errorf("r1 believed %d of its reports, and says %q", believed, r1.troubles())
	}
	s.play(t, "restart r3 \n await serving r3 \n run 2s")
	if r1.troubles() != "" {
		t.Errorf("with the twin gone, r1 says %q", r1.troubles())
	}
}

// A run that trusts its disk may rightly be short of its member's floor.
func TestOnlyARunThatWasLetInIsHeldToALaterOnesFloor(t *testing.T) {
	for _, letIn := range []bool{true, false} {
		s := newScript(t)
		s.play(t, "cluster size=3 \n run 1s \n wipe r3 \n await serving r3 \n run 1s")
		r1 := s.node("r1")
		m := &wire.Message{Boot: 99, Report: &wire.Report{SentAt: 1, Applied: 1, Standing: wire.Standing_STANDING_CONFIRMED}}
		if letIn {
			m.Progress = &wire.Mark{Term: 1, Index: 1}
		}
		r1.replica.Receive(3, m, r1.now)
		if believed := r1.replica.Status().Members[2].Applied == 1; believed == letIn {
			t.Errorf("let in is %v, and believed is %v", letIn, believed)
		}
	}
}

func TestAnAlarmIsReported(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=1")
	s.asRoot(api.Op_OP_ALARM, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT})
	if got := s.node("r1").troubles(); !strings.Contains(got, "CORRUPT") {
		t.Errorf("under an alarm it says %q", got)
	}
	s.asRoot(api.Op_OP_ALARM, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_CORRUPT})
	if got := s.node("r1").troubles(); got != "" {
		t.Errorf("afterwards it says %q", got)
	}
}

// Without inodes the log grows within its last file, and every measure of room looks well.
func TestCheckpointsThatKeepFailingAreReported(t *testing.T) {
	s := newScript(t)
	s.limits.MinLogBytes = 1 << 10
	s.play(t, "cluster size=1")
	r1 := s.node("r1")
	r1.chunkErr = vfs.ErrFull
	s.asRoot(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 2<<10)})
	s.play(t, "run 2s")
	if got := r1.troubles(); got != "" {
		t.Errorf("after two seconds it says %q", got)
	}
	if s.play(t, "run 10s"); !strings.Contains(r1.troubles(), "checkpoints") {
		t.Errorf("after twelve it says %q", r1.troubles())
	}
	r1.chunkErr = nil
	if s.play(t, "run 3s"); r1.troubles() != "" {
		t.Errorf("afterwards it says %q", r1.troubles())
	}
}
