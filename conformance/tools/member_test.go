package tools

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestEtcdctlMember(t *testing.T) {
	ctl := newEtcdctl(t)
	first := ctl.says(`^(\w+), started, \w+, http://\S+, http://\S+, false\n`, "member", "list")
	id := ctl.says(`^Member +(\w+) added as learner to cluster.*ETCD_INITIAL_CLUSTER_STATE="existing"`,
		"member", "add", "new", "--learner", "--peer-urls", "http://127.0.0.1:1")
	ctl.says(id+`, unstarted, , http://127.0.0.1:1, , true`, "member", "list")
	ctl.says(id+` updated`, "member", "update", id, "--peer-urls", "http://127.0.0.1:2")
	ctl.says(id+`, unstarted, , http://127.0.0.1:2, , true`, "member", "list")
	ctl.fails(`in sync with leader`, "member", "promote", id)
	ctl.fails(`can only promote a learner member\n`, "member", "promote", first)
	ctl.says(id+` removed`, "member", "remove", id)
	ctl.fails(`member not found`, "member", "remove", id)
}

// The steps are those of etcd's guide to replacing a machine.
func TestEtcdctlReplacesAMember(t *testing.T) {
	t.Parallel()
	path, err := etcdctl()
	if target.IsControl() || err != nil {
		t.Skip("this needs Steadyhand, and etcdctl: ", err)
	}
	c := localtest.Start(t, 3, "--log-level=debug")
	ctl := tool{t: t, logs: c.Logs, command: []string{path, "--endpoints", c.Endpoints()[0], "--command-timeout", patience.String()}}
	ctl.says(`OK`, "put", "k", "v")
	ctl.says(`removed`, "member", "remove", ctl.says(`(\w+), started, r1,`, "member", "list"))

	next, err := c.Spare()
	if err != nil {
		t.Fatal(err)
	}
	ctl = tool{t: t, logs: c.Logs, command: []string{path, "--endpoints", c.Endpoints()[1], "--command-timeout", patience.String()}}
	told := ctl.says(`added as learner to cluster(.*)`, "member", "add", c.Name(next), "--peer-urls", c.PeerURL(next))
	var flags []string
	for _, setting := range regexp.MustCompile(`ETCD_(\w+)="(.*)"`).FindAllStringSubmatch(told, -1) {
		flags = append(flags, "--"+strings.ToLower(strings.ReplaceAll(setting[1], "_", "-")), setting[2])
	}
	if err := c.RestartWith(next, flags...); err != nil {
		t.Fatal(err)
	}
	voting := regexp.MustCompile(`started, r4, \S+, \S+, false`)
	for deadline := time.Now().Add(patience); !voting.MatchString(ctl.says(`.*`, "member", "list")); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the new member was never promoted")
		}
	}
	c.Kill(2)
	ctl.says(`^k\nv\n$`, "get", "k") // which takes the newcomer for a quorum
}
