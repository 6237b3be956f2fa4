package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A process cannot be copied, but a simulation can be run twice. So an image is a second cluster with the same seed, which
// stands still while the first goes on. Its processes have their incarnations, clocks and counters as they were then.
func clusterAndImage(t *testing.T, cfg Config) (c, image *Cluster) {
	c, image = founded(t, cfg), founded(t, cfg)
	for _, each := range []*Cluster{c, image} {
		mustPut(t, each, each.Leader(), 1)
		each.Run(100 * ms)
	}
	if c.digest != image.digest {
		t.Fatal("two runs of one seed differ")
	}
	return c, image
}

// restoreProcess puts the image's process in m's place, and returns its machine. From then on, running the image runs both clusters.
// Neither sees all that happens, so their own checks end.
func restoreProcess(c, image *Cluster, m *Machine) (restored *Machine) {
	restored = image.Machines[m.index]
	c.stopChecking()
	image.stopChecking()
	m.Pause(time.Hour)
	for _, other := range image.Machines {
		image.Link(other, restored).Cut = true
	}
	pass := func(from, to *Machine, message *wire.Message) {
		if to.process != nil {
			to.process.post(input{from: from.id, message: proto.CloneOf(message)})
		}
	}
	c.overhear = func(from, to *Machine, message *wire.Message) {
		if to == m {
			pass(from, restored, message)
		}
	}
	image.overhear = func(from, to *Machine, message *wire.Message) {
		if from == restored {
			pass(from, c.Machines[to.index], message)
		}
	}
	const step = 50 * time.Microsecond
	var follow func()
	follow = func() {
		c.Run(step)
		image.After(step, follow)
	}
	follow()
	return restored
}

// A lostLife is what happens between a snapshot of a member's machine and its restore.
type lostLife struct {
	seat       int  // 0 is the leader's
	restarts   bool // its process is restarted meanwhile
	downBefore time.Duration
}

// afterEachLostLife gives check a restored process, and the value that it last wrote to key 1 in its lost life.
func afterEachLostLife(t *testing.T, check func(t *testing.T, image *Cluster, restored *Machine, value uint64)) {
	for _, life := range []lostLife{{0, false, 0}, {0, false, time.Second}, {0, true, time.Second}, {1, false, 0}, {1, false, time.Second}, {1, true, 0}} {
		t.Run(fmt.Sprintf("%+v", life), func(t *testing.T) {
			c, image := clusterAndImage(t, Config{Replicas: 3, Records: true})
			m := seats(c)[life.seat]
			mustPut(t, c, m, 1)
			value := mustPut(t, c, m, 1)
			if c.Run(10 * time.Second); life.restarts {
				m.Kill()
				m.Start()
				c.Run(2 * time.Second)
			}
			m.Pause(time.Hour)
			c.Run(life.downBefore)
			check(t, image, restoreProcess(c, image, m), value)
		})
	}
}

func requireServesSoon(t *testing.T, image *Cluster, restored *Machine) {
	t.Helper()
	image.Run(time.Second)
	within(t, image, 3*time.Second, "the restored machine's return", func() bool { return restored.Status().Serving })
}

func TestARestoredProcessAnswersNoStaleRead(t *testing.T) {
	afterEachLostLife(t, func(t *testing.T, image *Cluster, restored *Machine, value uint64) {
		if got, answered := image.Get(restored, 1); answered && got != value {
			t.Fatalf("it read %d, after %d was acknowledged", got, value)
		}
		requireServesSoon(t, image, restored)
		if got, answered := image.Get(restored, 1); !answered || got != value {
			t.Errorf("it read %d (answered: %v), want %d", got, answered, value)
		}
	})
}

func TestARestoredProcessAcknowledgesOnlyWritesThatRan(t *testing.T) {
	afterEachLostLife(t, func(t *testing.T, image *Cluster, restored *Machine, value uint64) {
		want := map[uint8]uint64{1: value}
		if early := image.Put(restored, 2); early != 0 {
			want[2] = early
		}
		image.Run(15 * time.Second)
		want[3] = mustPut(t, image, restored, 3)
		for key, value := range want {
			if got, answered := image.Get(restored, key); !answered || got != value {
				t.Errorf("key %d: read %d (answered: %v), want %d", key, got, answered, value)
			}
		}
	})
}
