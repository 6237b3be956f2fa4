package node

import (
	"log/slog"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestARemovedHostCannotSignItsWayBackIn(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	at := func(host string) *node {
		cert, err := ca.Issue(host, host)
		if err != nil {
			t.Fatal(err)
		}
		peers, err := secure.Load(secure.Settings{CertFile: cert.CertFile, KeyFile: cert.KeyFile, TrustedCAFile: ca.File}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return &node{keys: keys{peers: peers}}
	}
	roster := func(version uint64, hosts string) *wire.Roster {
		r := &wire.Roster{Version: version}
		for _, host := range hosts {
			r.Members = append(r.Members, &wire.Member{Id: uint64(host), PeerUrls: []string{"https://" + string(host) + ":2380"}})
		}
		return r
	}
	type signed struct {
		by     string
		roster *wire.Roster
	}
	for name, c := range map[string]struct {
		own      *wire.Roster
		offered  []signed
		believed uint64
	}{
		"by a roster from before its removal": {roster(5, "abd"), []signed{{"a", roster(2, "abc")}, {"c", roster(9, "c")}}, 2},
		"past the roster that removed it":     {roster(2, "abc"), []signed{{"a", roster(5, "abd")}, {"c", roster(9, "c")}}, 5},
		"but a newcomer signs for the next":   {roster(2, "abc"), []signed{{"a", roster(5, "abd")}, {"d", roster(9, "bde")}}, 9},
	} {
		greeting := new(wire.Hello)
		for _, s := range c.offered {
			h := &wire.Hello{Roster: s.roster}
			at(s.by).endorse(h)
			greeting.Endorsements = append(greeting.Endorsements, h.Endorsements...)
		}
		got := at("b").endorsedRosters(greeting, 0, c.own.Version, peerURLsOf(c.own))
		if len(got) == 0 || got[len(got)-1].Version != c.believed {
			t.Errorf("%s: it believed %v", name, got)
		}
	}
}
