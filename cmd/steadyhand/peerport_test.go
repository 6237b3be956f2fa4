package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const openPort = "beyond loopback without TLS"

// onAllAddresses adds a listener beyond loopback. A replica keeps the flags of its earlier restarts.
const onAllAddresses = "--listen-peer-urls=http://0.0.0.0:0"

func awaitOpenPortExit(t *testing.T, c *local.Cluster, i, times int) {
	t.Helper()
	eventually(t, func() error {
		if c.Crashed() == nil || strings.Count(c.Log(i), "authentication is on, and") != times {
			return errors.New("the replica has not exited")
		}
		return nil
	})
}

func TestUsersAndAnOpenPeerPortAreRefusedTogether(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 3})
	ctx := patient(t)
	restart := func(flags ...string) {
		c.Kill(2)
		must(t, c.RestartWith(2, flags...))
	}
	members, err := root.MemberList(ctx)
	must(t, err)
	far := []string{"http://member.invalid:2380"}
	says(t, "adding a member", failure(root.MemberAdd(ctx, far)), openPort)
	says(t, "adding a learner", failure(root.MemberAddAsLearner(ctx, far)), openPort)
	says(t, "updating a member", failure(root.MemberUpdate(ctx, members.Members[0].ID, far)), openPort)
	says(t, "a stranger's addition", failure(connect(t, c.Endpoints()...).MemberAdd(ctx, far)), "user name is empty")

	restart(onAllAddresses)
	awaitOpenPortExit(t, c, 2, 1)
	must(t, c.Wipe(2))
	restart()
	awaitOpenPortExit(t, c, 2, 2) // once it has caught up

	must(t, failure(root.AuthDisable(ctx)))
	restart("--trust-peer-network") // Its folder has yet to learn that.
	must(t, c.WaitServing(ctx))
	must(t, c.Roll(ctx, 2))
	restart("--trust-peer-network=false")
	must(t, c.WaitServing(ctx))
	for _, endpoint := range []string{c.Endpoints()[2], c.Endpoints()[0]} {
		cli := connect(t, endpoint)
		eventually(t, func() error { // The first replica must hear of the third's listener.
			if _, err := cli.AuthEnable(ctx); err != nil && strings.Contains(err.Error(), openPort) {
				return nil
			}
			return errors.Join(errors.New("auth enable was not refused"), failure(root.AuthDisable(ctx)))
		})
	}
	restart("--trust-peer-network")
	eventually(t, func() error { return failure(root.AuthEnable(ctx)) })
	must(t, c.WaitServing(ctx))
}

// The log does not yet say that its last entry is committed, so a start does not apply that.
func TestAnOpenPeerPortIsAllowedRightAfterAuthDisable(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 1})
	must(t, failure(root.AuthDisable(patient(t))))
	c.Kill(0)
	must(t, c.RestartWith(0, onAllAddresses))
	must(t, c.WaitServing(patient(t)))
}

func TestAClusterWithATrustedPeerNetworkRollsFromTheLastReleaseAndBack(t *testing.T) {
	t.Parallel()
	older, ctx := localtest.ReleasedBinary(t), patient(t)
	c, root := withPasswords(t, local.Config{Binary: older, Replicas: 3, Flags: []string{onAllAddresses}, Env: []string{"ETCD_TRUST_PEER_NETWORK=true"}})
	for _, binary := range []string{localtest.Binary(t), older} {
		for i := range 3 {
			c.Install(i, binary)
			must(t, c.Roll(ctx, i))
			must(t, failure(root.Put(ctx, "k", "v")))
		}
	}
}
