package tools

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func (c tool) at(endpoints []string) tool {
	c.command = []string{c.command[0], "--endpoints", strings.Join(endpoints, ","), "--command-timeout", patience.String()}
	c.endpoints = endpoints
	return c
}

func TestEtcdctlSnapshot(t *testing.T) {
	ctl := newEtcdctl(t)
	ctl.says(`OK`, "put", "a", "1")
	file := filepath.Join(t.TempDir(), "backup")
	one := ctl.at(ctl.endpoints[:1])
	one.says(`Snapshot saved at `, "snapshot", "save", file)
	hash := one.says(`, (\d+), 2\n`, "endpoint", "hashkv")

	restored := ctl.at(localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file, "--keep-revisions"} }).Endpoints())
	restored.says(`^a\n1\n$`, "get", "a")
	restored.says(`, `+hash+`, 2\n`, "endpoint", "hashkv")

	jumped := ctl.at(localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file} }).Endpoints())
	jumped.says(`^a\n1\n$`, "get", "a")
	jumped.says(`, `+hash+`, \d{16}\n`, "endpoint", "hashkv")
}

func TestEtcdctlAlarm(t *testing.T) {
	ctl := newEtcdctl(t)
	ctl.says(`^$`, "alarm", "list")
	ctl = ctl.at(localtest.Start(t, 1, "--quota-backend-bytes=1000").Endpoints())
	ctl.says(`OK`, "put", "a", strings.Repeat("x", 990))
	ctl.fails(`database space exceeded`, "put", "b", strings.Repeat("x", 100))
	ctl.says(`alarm:NOSPACE`, "alarm", "list")
	ctl.fails(`NOSPACE`, "endpoint", "health")
	ctl.says(`alarm:NOSPACE`, "alarm", "disarm")
	ctl.says(`^$`, "alarm", "list")
}

func TestEtcdctlMoveLeader(t *testing.T) {
	ctl := newEtcdctl(t)
	var out []byte
	// On a busy machine the heir may be judged slow, so another is tried.
	for i := range 30 {
		heir := ctl.at(ctl.endpoints[i%len(ctl.endpoints):][:1])
		id := heir.says(`"MemberID" : (\d+)`, "endpoint", "status", "-w", "fields")
		if heir.says(`"Leader" : (\d+)`, "endpoint", "status", "-w", "fields") == id {
			continue
		}
		number, _ := strconv.ParseUint(id, 10, 64)
		out, _ = ctl.prepare([]string{"move-leader", strconv.FormatUint(number, 16)}).CombinedOutput()
		if strings.Contains(string(out), "Leadership transferred") && heir.says(`"Leader" : (\d+)`, "endpoint", "status", "-w", "fields") == id {
			return
		}
	}
	t.Fatalf("the leader did not move: %s", out)
}
