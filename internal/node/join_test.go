package node

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// withFlags returns a node that has only the flags of the existing member b.
func withFlags(t *testing.T, initialCluster, token string) *node {
	n := &node{cfg: Config{Name: "b", Existing: true, InitialCluster: initialCluster, InitialClusterToken: token}}
	var err error
	if n.flags, err = n.cfg.parseCluster(); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestANewcomersFlagsMayListAMemberThatHasNoNameYet(t *testing.T) {
	if n := withFlags(t, "a=http://a:1,=http://d:1,b=http://b:1", DefaultToken); len(n.flags.roster.Members) != 2 {
		t.Errorf("the flags give %v", n.flags.roster)
	}
}

func TestAMemberThatLosesItsDiskAtTheUpgradeIsCalledBack(t *testing.T) {
	n := withFlags(t, "gone=http://a:1,b=http://b:1", DefaultToken)
	for name, c := range map[string]struct {
		change   func(r *wire.Roster)
		believed bool
	}{
		"no flags recorded yet": {func(*wire.Roster) {}, true},
		"another's flags are":   {func(r *wire.Roster) { r.Members[1].Flags = 9 }, false},
		"the token is":          {func(r *wire.Roster) { r.Token = 9 }, false},
		"no name":               {func(r *wire.Roster) { r.Members[0].Name = "" }, false},
		"another address":       {func(r *wire.Roster) { r.Members[0].PeerUrls[0] = "http://d:1" }, false},
	} {
		roster := &wire.Roster{Version: 7, Members: []*wire.Member{
			{Id: 2, Name: "b", PeerUrls: []string{"http://b:1"}}, {Id: 3, Name: "c", PeerUrls: []string{"http://c:1"}},
		}}
		c.change(roster)
		if err := n.checkCaller(&cluster{id: 1, self: 2, roster: roster}); (err == nil) != c.believed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
