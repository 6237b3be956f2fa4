package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A scene is a cluster of five, and the replica that is called.
type scene struct {
	*Cluster
	leader, called *Machine
	others         []*Machine // the followers that are not called
}

func (s scene) slowDisks(machines ...*Machine) []*Machine {
	for _, m := range machines {
		m.Fsync = 300 * ms
	}
	return machines
}

func (s scene) pause(lasts time.Duration, machines ...*Machine) []*Machine {
	for _, m := range machines {
		m.Pause(lasts)
	}
	return machines
}

// requireStage makes a call just before a fault, and checks that one stage has most of its time.
func (s scene) requireStage(t *testing.T, call service.Call, fault func(scene) (awaited []*Machine), want service.Stage) {
	t.Helper()
	began := s.Now()
	call.Tracing.Wanted = true
	answer := offer(s.Cluster, s.called, call)
	var wantAwaited, awaited []string
	for _, m := range fault(s) {
		wantAwaited = append(wantAwaited, m.name)
	}
	within(t, s.Cluster, time.Minute, "the answer", func() bool { return answer.done })

	took, total := s.Now()-began, answer.Timing.Total()
	for place, m := range s.called.Status().Members {
		if answer.Timing.Awaited.Has(place) {
			awaited = append(awaited, m.Name)
		}
	}
	slices.Sort(wantAwaited)
	if (total-took).Abs() > 2*ms+took/50 || slices.Min(answer.Timing.Stages[:]) < 0 {
		t.Errorf("the call took %v, but its stages are %v", took, answer.Timing.Stages)
	}
	if answer.Timing.Stages[want] < total/2 || !slices.Equal(awaited, wantAwaited) {
		t.Errorf("the stages are %v, for %v, with %v; want mostly %v, for %v", answer.Timing.Stages, awaited, answer.Err, want, wantAwaited)
	}
}

func TestStagesNameTheCause(t *testing.T) {
	calls := map[string]func() *api.Command{
		"put":     func() *api.Command { return putOf(1, 100) },
		"renewal": func() *api.Command { return service.RenewalOf(1) },
		"get":     func() *api.Command { return command(api.Op_OP_RANGE, &pb.RangeRequest{Key: []byte("k")}) },
	}
	for _, test := range []struct {
		name              string
		fault             func(scene) (awaited []*Machine)
		want              service.Stage
		writes, followers bool // only
		timeout           time.Duration
	}{
		{name: "three slow disks", want: service.StageSync, writes: true, fault: func(s scene) []*Machine {
			return s.slowDisks(s.others[:3]...)
		}},
		{name: "a slow disk beside two paused followers", want: service.StageSync, writes: true, fault: func(s scene) []*Machine {
			return slices.Concat(s.slowDisks(s.others[0]), s.pause(time.Second, s.others[1:3]...))
		}},
		{name: "three hung disks", want: service.StageSync, writes: true, timeout: 700 * ms, fault: func(s scene) []*Machine {
			for _, m := range s.others[:3] {
				m.HangDisk(time.Minute)
			}
			return s.others[:3]
		}},
		{name: "three paused followers", want: service.StageQuorum, fault: func(s scene) []*Machine {
			return s.pause(400*ms, s.others[:3]...)
		}},
		{name: "three followers paused beyond the timeout", want: service.StageQuorum, timeout: 400 * ms, fault: func(s scene) []*Machine {
			return s.pause(time.Minute, s.others[:3]...)
		}},
		{name: "a paused leader", want: service.StageLeader, followers: true, fault: func(s scene) []*Machine {
			return s.pause(time.Second, s.leader)
		}},
		{name: "a paused leader that cannot be replaced", want: service.StageLeader, followers: true, fault: func(s scene) []*Machine {
			s.pause(time.Second, s.others[:2]...)
			return s.pause(400*ms, s.leader)
		}},
		{name: "its own pause", want: service.StagePause, fault: func(s scene) []*Machine {
			s.Run(100 * time.Microsecond)
			s.pause(586*ms, s.called)
			return nil
		}},
		{name: "a stalled state loop", want: service.StageApply, followers: true, fault: func(s scene) []*Machine {
			s.called.StallState(400 * ms)
			return nil
		}},
	} {
		for kind, command := range calls {
			for _, where := range []string{"the leader", "a follower", "a far follower"} {
				if test.writes && kind == "get" || test.followers && where == "the leader" {
					continue
				}
				t.Run(fmt.Sprint(test.name, "/", kind, " at ", where), func(t *testing.T) {
					t.Parallel()
					c := founded(t, Config{Replicas: 5, StateDelay: 50 * time.Microsecond})
					s := scene{c, c.Leader(), c.Leader(), followers(c)}
					if where != "the leader" {
						s.called, s.others = s.others[0], s.others[1:]
					}
					if where == "a far follower" {
						setRoundTrip(c, s.called, 2*ms)
					}
					writeUntil(c, s.leader, 300*ms, never)
					s.requireStage(t, service.Call{Command: command(), Timeout: test.timeout}, test.fault, test.want)
				})
			}
		}
	}
}

func TestACallWithoutALeaderWaitsForTheElection(t *testing.T) {
	c := founded(t, Config{Replicas: 5})
	s := scene{c, c.Leader(), followers(c)[0], followers(c)[1:]}
	gone := s.pause(time.Minute, s.leader, s.others[0], s.others[1])
	c.Run(2 * time.Second)
	s.requireStage(t, service.Call{Command: putOf(1, 100), Timeout: time.Second}, func(scene) []*Machine { return gone }, service.StageElection)
}
