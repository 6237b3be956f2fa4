package main

import (
	"bufio"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// addStandby adds a standby, starts it as the command says, and waits until it serves and is listed by its name.
func addStandby(t *testing.T, c *local.Cluster) int {
	t.Helper()
	i := spare(t, c)
	flags := joiningFlags.FindString(member(t, c, 0, "add", c.Name(i), "--standby", "--peer-urls", c.PeerURL(i)))
	must(t, c.RestartWith(i, strings.Fields(flags)...))
	must(t, c.WaitServing(patient(t), i))
	eventually(t, func() error { // The leader logs the name within 20 ms, and the standby may serve sooner.
		if list := member(t, c, 0, "list"); !strings.Contains(list, "  "+c.Name(i)+"  ") {
			return errors.New(list)
		}
		return nil
	})
	return i
}

func TestAStandbyIsALearnerToEtcd(t *testing.T) {
	c := localtest.Start(t, 3)
	_, err := connect(t, c.Endpoints()[0]).Put(patient(t), "k", "v")
	must(t, err)
	a, b := addStandby(t, c), addStandby(t, c)
	requireValue(t, c, "v", a, b)
	if list := member(t, c, a, "list"); strings.Count(list, "  standby  ") != 2 || strings.Count(list, "  voter  ") != 3 {
		t.Errorf("the members are:\n%s", list)
	}
	list, err := connect(t, c.Endpoints()[0]).MemberList(patient(t))
	if must(t, err); len(list.Members) != 5 || !list.Members[3].IsLearner || !list.Members[4].IsLearner {
		t.Errorf("etcd's API lists %v", list.Members)
	}
}

func TestAStandbyTakesTheVoteOfAFrozenLeader(t *testing.T) {
	c := localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true})
	standby := addStandby(t, c)
	// Until then a voter might be swapped for the noise of other tests.
	member(t, c, 0, "swaps", "--delay", "2s", "--pause")
	stop := churn(t, connect(t, c.Endpoints()...))
	frozen, err := c.Leader(patient(t))
	must(t, err)
	other := (frozen + 1) % 3
	must(t, c.Pause(frozen))
	statusSays := func(want string) {
		t.Helper()
		eventually(t, func() error {
			if stdout, _, _ := steadyhand(t, "status", "--endpoints", c.Endpoints()[other]); !strings.Contains(stdout, want) {
				return errors.New(stdout)
			}
			return nil
		})
	}
	statusSays(c.Name(frozen) + " is slow and keeps its vote: an operator has paused swaps.")
	member(t, c, other, "swaps", "--resume")
	swapped := c.Name(standby) + " took the vote of " + c.Name(frozen) + ", because " + c.Name(frozen) + " was slow (silent: "
	statusSays(swapped)
	if list := member(t, c, other, "list"); !strings.Contains(list, swapped) {
		t.Errorf("the list is:\n%s", list)
	}
	for page, want := range map[string]string{
		"/console.json": swapped,
		"/metrics":      `steadyhand_swap_timestamp_seconds{member="` + c.Name(frozen) + `",reason="silent",standby="` + c.Name(standby) + `"} 1`,
	} {
		eventually(t, func() error { return pageHas(c.MetricsURL(other)+page, want) })
	}
	member(t, c, other, "swaps", "--pause")

	c.Kill(other) // The cluster has its slack back.
	_, err = connect(t, c.Endpoints()[standby]).Put(patient(t), "k", "v")
	must(t, err)
	stop()
	must(t, c.Resume(frozen))
	must(t, c.Restart(other))
	requireValue(t, c, "v", frozen, other)
	eventually(t, func() error {
		stdout, stderr, _ := steadyhand(t, "member", "swap", c.Name(standby), c.Name(frozen), endpointsFlag(c))
		if !strings.Contains(stdout, c.Name(frozen)+" now votes") {
			return errors.New(stderr) // Its verdict has yet to run out.
		}
		return nil
	})
}

// B2352. The command has read the members before the swap.
func TestReplacingAStandbyWaitsForTheNewMemberIfTheStandbyHasGainedAVote(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	standby, next := addStandby(t, c), spare(t, c)
	cli, err := client.New(clientv3.Config{Endpoints: c.Endpoints()[:3]})
	must(t, err)
	defer cli.Close()
	said, out := io.Pipe()
	r := &roster{cli: cli, timeout: patience, out: out}
	must(t, r.read(patient(t)))
	eventually(t, func() error {
		if stdout, stderr, _ := steadyhand(t, "member", "swap", c.Name(2), c.Name(standby), "--endpoints", c.Endpoints()[0]); !strings.Contains(stdout, "now votes") {
			return errors.New(stderr)
		}
		return nil
	})

	ctx := patient(t)
	go func() { out.CloseWithError(r.replace(ctx, c.Name(standby), c.Name(next), []string{c.PeerURL(next)})) }()
	requireThreeVoters := func() {
		t.Helper()
		if list := member(t, c, 0, "list"); strings.Count(list, "  voter  ") != 3 {
			t.Fatalf("the members are:\n%s", list)
		}
	}
	var text string
	lines := bufio.NewScanner(said)
	for lines.Scan() {
		if text += lines.Text() + "\n"; strings.HasPrefix(lines.Text(), "Waiting for") {
			requireThreeVoters()
			must(t, c.RestartWith(next, strings.Fields(joiningFlags.FindString(text))...))
		}
	}
	if must(t, lines.Err()); !strings.Contains(text, "has caught up, and votes.\nRemoved") {
		t.Fatalf("it said:\n%s", text)
	}
	requireThreeVoters()
}

func TestTheSettingsForSwapsOutlastARestore(t *testing.T) {
	old := localtest.Start(t, 1)
	if _, stderr, code := steadyhand(t, "member", "swaps", "--delay", "0", endpointsFlag(old)); code == 0 || !strings.Contains(stderr, "from 1s to 24h") {
		t.Errorf("a delay of nothing: %q", stderr)
	}
	member(t, old, 0, "swaps", "--delay", "5m", "--pause")
	file := filepath.Join(t.TempDir(), "backup")
	snapshotJSON(t, "save", file, endpointsFlag(old))
	restored := localtest.Found(t, 3, func(int) []string { return []string{"snapshot", "restore", file} })
	eventually(t, func() error {
		if said := member(t, restored, 0, "swaps"); !strings.Contains(said, "paused") {
			return errors.New(said)
		}
		return nil
	})
	if said := member(t, restored, 0, "swaps", "--resume"); !strings.Contains(said, "slow for 5m") {
		t.Errorf("it said %q", said)
	}
}

func TestAStandbyIsReplacedByAStandbyAndCanReplaceAVoter(t *testing.T) {
	c := localtest.Start(t, 3)
	old, next := addStandby(t, c), spare(t, c)
	said := member(t, c, 0, "replace", c.Name(old), c.Name(next), "--peer-urls", c.PeerURL(next))
	must(t, c.RestartWith(next, strings.Fields(joiningFlags.FindString(said))...))
	must(t, c.WaitServing(patient(t), next))
	eventually(t, func() error {
		if list := member(t, c, 0, "list"); !strings.Contains(list, c.Name(next)+"    standby") || strings.Contains(list, c.PeerURL(old)) {
			return errors.New(list)
		}
		return nil
	})
	member(t, c, 0, "replace", c.Name(1), c.Name(next))
	if list := member(t, c, 0, "list"); strings.Count(list, "  voter  ") != 3 || strings.Contains(list, "  standby  ") || strings.Contains(list, c.PeerURL(1)) {
		t.Errorf("the members are:\n%s", list)
	}
}

// B2473
func TestReplacingAMemberWithoutAVoteAddsNoVoter(t *testing.T) {
	c := localtest.Start(t, 3)
	standby, learner, next := addStandby(t, c), spare(t, c), spare(t, c)
	said := member(t, c, 0, "add", "--learner", c.Name(learner), "--peer-urls", c.PeerURL(learner))
	must(t, c.RestartWith(learner, strings.Fields(joiningFlags.FindString(said))...))
	eventually(t, func() error {
		if list := member(t, c, 0, "list"); strings.Contains(list, "not started") {
			return errors.New(list)
		}
		return nil
	})
	before, replace := member(t, c, 0, "list"), []string{"member", "--endpoints", c.Endpoints()[0], "replace"}
	mustRefuse(t, "only a standby can replace a standby", append(replace, c.Name(standby), c.Name(learner))...)
	mustRefuse(t, "is a learner", append(replace, c.Name(learner), c.Name(standby))...)
	mustRefuse(t, "is a learner", append(replace, c.Name(learner), c.Name(next), "--peer-urls", c.PeerURL(next))...)
	if after := member(t, c, 0, "list"); after != before {
		t.Errorf("the members were:\n%s\nand are:\n%s", before, after)
	}
}

func TestAnInitialStandbyMustNotBeAFounder(t *testing.T) {
	flags := []string{"serve", "--data-dir", t.TempDir(), "--name", "b", "--initial-standbys", "b,c", "--initial-advertise-peer-urls", "http://127.0.0.1:2"}
	mustRefuse(t, "names only the founders", flags...)
	mustRefuse(t, "names only the founders", append(flags, "--initial-cluster", "a=http://127.0.0.1:1,b=http://127.0.0.1:2")...)
}
