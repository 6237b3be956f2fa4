//go:build linux

package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

var joiningFlags = regexp.MustCompile(`--name .*`)

// addStandbys does what an operator would: it adds each, and starts it with the flags that the command prints.
func (c *Cluster) addStandbys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, r := range c.replicas[c.Scenario.Replicas:][:c.Scenario.Standbys] {
		out, err := c.memberCommand(ctx, "add", r.name, "--standby", "--peer-urls", r.peerURL).CombinedOutput()
		if err != nil {
			return fmt.Errorf("adding the standby %s: %w: %s", r.name, err, out)
		}
		r.joining = strings.Fields(joiningFlags.FindString(string(out)))
		if err = c.admit(r); err == nil {
			err = r.await(ctx)
		}
		if err != nil {
			return fmt.Errorf("starting the standby %s: %w", r.name, err)
		}
		c.running.Go(r.count)
		c.mu.Lock()
		r.member, r.standby = true, true
		c.mu.Unlock()
	}
	if delay := c.Scenario.SwapDelay; delay > 0 {
		if out, err := c.memberCommand(ctx, "swaps", "--delay", delay.Duration().String()).CombinedOutput(); err != nil {
			return fmt.Errorf("setting the delay before a swap: %w: %s", err, out)
		}
	}
	c.running.Go(c.followVotes)
	return nil
}

func (c *Cluster) memberCommand(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.Helper[0],
		slices.Concat([]string{"member"}, args, []string{"--endpoints", strings.Join(c.Endpoints(), ",")}, c.keys.operatorFlags())...)
}

// followVotes keeps asking the leader who votes.
func (c *Cluster) followVotes() {
	for wait(c.ctx, 2*pollInterval) {
		c.mu.Lock()
		leader := c.leader
		c.mu.Unlock()
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		list, _ := pb.NewClusterClient(leader.direct.ActiveConnection()).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		cancel()
		for _, m := range list.GetMembers() {
			c.noteVote(m)
		}
	}
}

func (c *Cluster) noteVote(m *pb.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.replicas, func(r *replica) bool { return r.member && r.id == m.ID })
	if i < 0 || c.replicas[i].standby == m.IsLearner {
		return
	}
	r := c.replicas[i]
	if r.standby = m.IsLearner; !r.standby {
		c.Note("%s votes", r.name)
		return
	}
	c.demotions = append(c.demotions, Demotion{time.Now(), r.name})
	c.Note("%s is a standby", r.name)
}

// A Demotion is when a voter was first seen to be a standby.
type Demotion struct {
	At      time.Time
	Replica string
}

// Demotions lists them all.
func (c *Cluster) Demotions() []Demotion {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.demotions)
}

// An Obstacle is the leader's reason why a voter that is due to lose its vote keeps it, and when it first gave that.
type Obstacle struct {
	At  time.Time
	Why string
}

// noteObstacle records each reason once.
func (c *Cluster) noteObstacle(status *api.Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	why := status.SwapObstacle
	if why != "" && status.Leader == status.MemberId && !slices.ContainsFunc(c.obstacles, func(o Obstacle) bool { return o.Why == why }) {
		c.obstacles = append(c.obstacles, Obstacle{time.Now(), why})
		c.Note("%s", why)
	}
}

// Obstacles lists them all.
func (c *Cluster) Obstacles() []Obstacle {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.obstacles)
}
