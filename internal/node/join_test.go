package node

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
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

func TestAnOlderFolderUnderAnotherTokenStopsOnlyForARestoredMajority(t *testing.T) {
	const founders = "a=http://a:1,b=http://b:1,c=http://c:1"
	n := withFlags(t, founders, "new")
	n.cluster = withFlags(t, founders, "old").flags
	stored := n.cluster.roster
	stored.Token = 0
	for _, m := range stored.Members {
		m.Flags = 0
	}
	if err := n.checkFolder(stored); err != nil {
		t.Errorf("a member whose token an earlier version ignored cannot be upgraded: %v", err)
	}
	n.inbox, n.restoredCalls = queue.New[event](1<<20), map[uint64]time.Duration{}
	n.status.Store(&publishedStatus{Status: new(service.Status)})
	call := func(from string, restored bool, now time.Duration) bool {
		id := n.flags.roster.Members[slices.IndexFunc(n.flags.roster.Members, func(m *wire.Member) bool { return m.Name == from })].Id
		n.noteForeignCall(&wire.Hello{ClusterId: n.flags.id, From: id, To: n.flags.self, Restored: restored})
		for _, e := range n.inbox.Take(nil) {
			e.do(now)
		}
		return n.superseded(now)
	}
	if call("a", false, 0) || call("c", false, 0) || call("a", true, 0) || call("a", true, 0) || call("c", true, time.Minute) {
		t.Error("it stops without a restored majority")
	}
	if !call("a", true, time.Minute) {
		t.Error("it goes on as a member of the old cluster")
	}
	for _, cutOff := range []bool{false, true} { // A trusted disk serves without a majority.
		n.status.Store(&publishedStatus{Status: &service.Status{Serving: true, CutOff: cutOff}})
		if stops := call("a", true, time.Minute); stops != cutOff {
			t.Errorf("serving, and cut off: %v; it stops: %v", cutOff, stops)
		}
	}
}
