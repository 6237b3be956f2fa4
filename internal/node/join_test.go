package node

import (
	"errors"
	"testing"

	"github.com/quarrystone/steadyhand/internal/knownbug"
	"github.com/quarrystone/steadyhand/internal/wire"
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

func TestAnOlderFolderIsRefusedUnderAnotherToken(t *testing.T) {
	const founders = "a=http://a:1,b=http://b:1,c=http://c:1"
	n := withFlags(t, founders, "new")
	n.cluster = withFlags(t, founders, "old").flags
	stored := n.cluster.roster
	stored.Token = 0
	for _, m := range stored.Members {
		m.Flags = 0
	}
	var err error
	if n.checkFolder(stored) == nil {
		err = errors.New("it starts as a member of the old cluster")
	}
	knownbug.Expect(t, "B116", err)
}
