package main

import (
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// addStandby adds a standby, starts it as the command says, and waits until it serves.
func addStandby(t *testing.T, c *local.Cluster) int {
	t.Helper()
	i := spare(t, c)
	flags := joiningFlags.FindString(member(t, c, 0, "add", c.Name(i), "--standby", "--peer-urls", c.PeerURL(i)))
	must(t, c.RestartWith(i, strings.Fields(flags)...))
	must(t, c.WaitServing(patient(t), i))
	return i
}

func TestAStandbyIsALearnerToEtcd(t *testing.T) {
	c := localtest.Start(t, 3)
	_, err := connect(t, c.Endpoints()[0]).Put(patient(t), "k", "v")
	must(t, err)
	a, b := addStandby(t, c), addStandby(t, c)
	requireValue(t, c, "v", a, b)
	if list := member(t, c, a, "list"); strings.Count(list, " standby ") != 2 || strings.Count(list, " voter ") != 3 {
		t.Errorf("the members are:\n%s", list)
	}
	list, err := connect(t, c.Endpoints()[0]).MemberList(patient(t))
	if must(t, err); len(list.Members) != 5 || !list.Members[3].IsLearner || !list.Members[4].IsLearner {
		t.Errorf("etcd's API lists %v", list.Members)
	}
}
