package audit

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/client"
)

// A fault is given the leader and then the followers in random order. It undoes itself before it returns.
type fault struct {
	name   string
	inject func(r *run, order []int)
}

// quickFaults are one of each kind.
var quickFaults = []fault{
	{"short pauses of the leader", (*run).stutter},
	{"the leader cut off", func(r *run, order []int) { r.partition(order[:1]) }},
	{"the leader and a follower wiped", func(r *run, order []int) { r.restart(r.wipe, order[:2]) }},
	{"old disks for two followers", func(r *run, order []int) { r.restart(r.rollBack, order[1:3]) }},
	{"forced changes of leader", (*run).moveLeader},
	{"overload", func(r *run, _ []int) { r.overload(2 * time.Second) }},
}

var allFaults = append(slices.Clone(quickFaults), []fault{
	{"a long pause of the leader", func(r *run, order []int) { r.pause(r.seconds(), order[0]) }},
	{"a pause of a majority", func(r *run, order []int) { r.pause(r.seconds(), order[:3]...) }},
	{"the leader paused, and then its successor", (*run).pauseSuccessors},
	{"the leader killed", func(r *run, order []int) { r.restart(nil, order[:1]) }},
	{"all killed", func(r *run, order []int) { r.restart(nil, order) }},
	{"an old disk for the leader", func(r *run, order []int) { r.restart(r.rollBack, order[:1]) }},
	{"a follower killed as it catches up", (*run).interruptCatchUp},
	{"two of a bare majority lose their disks", (*run).loseBareMajority},
	{"the leader and a follower cut off", func(r *run, order []int) { r.partition(order[:2]) }},
	{"two followers cut off", func(r *run, order []int) { r.partition(order[3:]) }},
	{"a link from the leader broken", func(r *run, order []int) { r.sever(links{{order[0], order[1]}: true}) }},
	{"a link to the leader broken", func(r *run, order []int) { r.sever(links{{order[1], order[0]}: true}) }},
	{"a follower paused through a flood", (*run).leaveBehind},
	{"a long overload", func(r *run, _ []int) { r.overload(leaseTTL + expiryAllowance + 2*time.Second) }},
}...)

// between draws a time whose logarithm is uniform.
func (r *run) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.rng.Float64()))
}

// seconds draws the length of a fault that may outlast a lease.
func (r *run) seconds() time.Duration { return r.between(time.Second, 5*time.Second) }

// freeze stops a replica until each freeze has had its thaw. It does nothing to one that is not running.
func (r *run) freeze(replica int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frozen[replica]++
	r.cluster.Pause(replica)
}

func (r *run) thaw(replica int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frozen[replica]--
	if r.frozen[replica] == 0 {
		r.cluster.Resume(replica)
	}
}

// hiccup pauses any replica for a moment, so that leaders also change in the middle of other faults.
func (r *run) hiccup(_ context.Context, rng *rand.Rand) {
	r.pause(10*time.Millisecond<<rng.IntN(6), rng.IntN(replicas))
}

func (r *run) pause(d time.Duration, replicas ...int) {
	for _, i := range replicas {
		r.freeze(i)
	}
	time.Sleep(d)
	for _, i := range replicas {
		r.thaw(i)
	}
}

// stutter pauses whoever leads, for lengths on both sides of what gets a leader replaced.
func (r *run) stutter([]int) {
	for d := 10 * time.Millisecond; d < 700*time.Millisecond; d = d * 3 / 2 {
		r.pause(r.between(d, d*3/2), r.order()[:1+r.rng.IntN(2)]...)
		time.Sleep(r.between(10*time.Millisecond, 200*time.Millisecond))
	}
}

func (r *run) pauseSuccessors(order []int) {
	for range 4 {
		r.freeze(order[0])
		r.pause(r.between(20*time.Millisecond, time.Second), r.order()[0])
		r.thaw(order[0])
		order = r.order()
	}
}

func (r *run) moveLeader([]int) {
	for range 10 {
		order := r.order()
		status, err := within(callTimeout, func(ctx context.Context) (uint64, error) {
			status, err := client.Inspect(ctx, r.cluster.Endpoints()[order[1]], nil)
			return status.GetMemberId(), err
		})
		if err == nil {
			// A refusal is no fault: the successor may be slow, or the leader may have changed.
			within(time.Second, func(ctx context.Context) (any, error) {
				return r.operators[order[0]].MoveLeader(ctx, status)
			})
		}
		time.Sleep(r.between(5*time.Millisecond, 300*time.Millisecond))
	}
}

func isolate(side []int) links {
	cut := links{}
	for _, inside := range side {
		for outside := range replicas {
			if !slices.Contains(side, outside) {
				cut[[2]int{inside, outside}] = true
				cut[[2]int{outside, inside}] = true
			}
		}
	}
	return cut
}

func (r *run) partition(side []int) { r.sever(isolate(side)) }

func (r *run) sever(cut links) {
	held := r.network.held.Load()
	r.network.set(cut, false)
	time.Sleep(r.seconds())
	if runtime.GOOS == "linux" {
		r.await(func() error { return behind("the count of messages held up", r.network.held.Load(), held+1) })
	}
	r.network.set(nil, r.rng.IntN(2) == 0)
}

// restart kills replicas, does some damage to each unless that is nil, and starts them again.
func (r *run) restart(damage func(replica int), replicas []int) {
	r.must(r.cluster.Crashed())
	for _, i := range replicas {
		r.cluster.Kill(i)
	}
	for _, i := range replicas {
		if damage != nil {
			damage(i)
		}
	}
	time.Sleep(r.between(10*time.Millisecond, 2*time.Second))
	for _, i := range replicas {
		r.mu.Lock()
		r.rec.restarts = append(r.rec.restarts, restart{i, r.now()})
		r.mu.Unlock()
		r.must(r.cluster.Restart(i))
	}
}

func (r *run) wipe(replica int) { r.must(r.cluster.Wipe(replica)) }

func (r *run) oldDisk(replica int) string { return r.cluster.DataDir(replica) + ".old" }

// saveDisk copies a replica's folder, as a snapshot of its volume would.
func (r *run) saveDisk(replica int) {
	r.freeze(replica)
	r.must(exec.Command("cp", "-Rp", r.cluster.DataDir(replica), r.oldDisk(replica)).Run())
	r.thaw(replica)
}

// rollBack swaps a stopped replica's folder with its older one, which is thus newer the next time.
func (r *run) rollBack(replica int) {
	dir := r.cluster.DataDir(replica)
	r.must(os.Rename(dir, dir+".new"))
	r.must(os.Rename(r.oldDisk(replica), dir))
	r.must(os.Rename(dir+".new", r.oldDisk(replica)))
}

func (r *run) interruptCatchUp(order []int) {
	r.restart(r.wipe, order[1:2])
	for range 3 {
		time.Sleep(r.between(50*time.Millisecond, 500*time.Millisecond))
		r.pause(r.between(10*time.Millisecond, 300*time.Millisecond), order[0])
		r.restart(nil, order[1:2])
	}
}

// loseBareMajority leaves the newest writes on one frozen replica. The other four must not go on without it.
func (r *run) loseBareMajority(order []int) {
	r.network.set(isolate(order[3:]), false)
	time.Sleep(time.Second)
	r.freeze(order[2])
	r.restart(pick(r.rng, []func(int){r.wipe, r.rollBack}), order[:2])
	r.network.set(nil, true)
	time.Sleep(3 * time.Second)
	r.thaw(order[2])
}

func (r *run) leaveBehind(order []int) {
	stop := r.flood(16)
	r.pause(6*time.Second, order[1])
	stop()
}

// overload floods replicas that run for only a fifth of the time, which takes less of the machine
// than saturating them at full speed would.
func (r *run) overload(d time.Duration) {
	stop := r.flood(200 * *workers)
	for end := r.now() + d; r.now() < end; time.Sleep(8 * time.Millisecond) {
		r.pause(32*time.Millisecond, r.rng.Perm(replicas)...)
	}
	stop()
}
