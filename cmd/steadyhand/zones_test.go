package main

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// startInZones starts a voter in each of some zones.
func startInZones(t *testing.T, zones ...string) *local.Cluster {
	t.Helper()
	c := localtest.StartWith(t, local.Config{Replicas: len(zones), Metrics: true})
	for i, zone := range zones {
		must(t, c.RestartWith(i, "--zone", zone))
		must(t, c.WaitServing(patient(t)))
	}
	awaitOutput(t, fmt.Sprintf(`(?s)(  (%s)\n.*){%d}`, strings.Join(zones, "|"), len(zones)), "member", "list", endpointsFlag(c))
	return c
}

func awaitOutput(t *testing.T, pattern string, args ...string) {
	t.Helper()
	eventually(t, func() error {
		if stdout, stderr, _ := steadyhand(t, args...); !regexp.MustCompile(pattern).MatchString(stdout) {
			return errors.New(stdout + stderr)
		}
		return nil
	})
}

func TestTheLeadReturnsToItsZone(t *testing.T) {
	c := startInZones(t, "east", "west", "west")
	mustRefuse(t, `no member is in the zone "north"`, "member", "leader-zone", "north", endpointsFlag(c))
	mustRefuse(t, "not both", "member", "leader-zone", "east", "--none", endpointsFlag(c))
	member(t, c, 0, "swaps", "--delay", "1s")
	if said := member(t, c, 1, "leader-zone", "east"); said != "The zone east should lead.\n" {
		t.Errorf("it said %q", said)
	}
	const eastLeads = `leader .* east\n`
	awaitOutput(t, eastLeads, "status", endpointsFlag(c))
	awaitOutput(t, `Warning: The zone west has 2 of the 3 votes\..*\nThe cluster is healthy`, "status", endpointsFlag(c))
	for page, want := range map[string]string{
		"/console.json": `"leader_zone":"east"`,
		"/metrics":      `steadyhand_member_zone{member="` + c.Name(0) + `",should_lead="true",zone="east"} 1`,
	} {
		eventually(t, func() error { return pageHas(c.MetricsURL(1)+page, want) })
	}

	must(t, c.Pause(0))
	awaitOutput(t, `(?s)leader [^\n]* west\n.*The zone east should lead, and will once`, "status", "--endpoints", c.Endpoints()[1])
	must(t, c.Resume(0))
	awaitOutput(t, eastLeads, "status", endpointsFlag(c))
	if said := member(t, c, 1, "leader-zone", "--none"); said != "Any zone may lead.\n" {
		t.Errorf("it said %q", said)
	}
}

func TestAClientAndARelayPreferTheirZone(t *testing.T) {
	c := startInZones(t, "a", "b", "c")
	address := freeAddress(t)
	relay := exec.CommandContext(t.Context(), localtest.Binary(t), "relay", "--name", "relay-c", "--zone", "c",
		endpointsFlag(c), "--listen-client-urls", "http://"+address)
	must(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() })
	awaitOutput(t, `relay-c .* c\n`, "status", endpointsFlag(c))
	inB, err := client.NewInZone(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop()}, "b")
	must(t, err)
	defer inB.Close()

	for i, cli := range map[int]*clientv3.Client{1: inB, 2: connect(t, address)} {
		eventually(t, func() error {
			const calls = 100
			before := inspect(t, c, i).Received
			for range calls {
				_, err := cli.Get(patient(t), "k")
				must(t, err)
			}
			if got := inspect(t, c, i).Received - before; got < calls*9/10 {
				return fmt.Errorf("%s got %d of %d calls", c.Name(i), got, calls)
			}
			return nil
		})
	}
	must(t, c.Pause(1))
	_, err = inB.Put(patient(t), "k", "v")
	must(t, err)
}

func TestTheNameOfAZoneIsChecked(t *testing.T) {
	mustRefuse(t, "not the name of a zone", "serve", "--zone", "east 1", "--data-dir", t.TempDir())
	mustRefuse(t, "not the name of a zone", "relay", "--zone", strings.Repeat("z", 64), "--endpoints", freeAddress(t))
	if _, err := client.NewInZone(clientv3.Config{Endpoints: []string{freeAddress(t)}}, "a/b"); err == nil {
		t.Error("the client took a bad name")
	}
}
