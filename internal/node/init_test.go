package node

import (
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// B1534.
func TestWhichSoleMembersNeedInit(t *testing.T) {
	for _, c := range []struct {
		listens, advertises, forClients string
		needsInit                       bool
	}{
		{"localhost", "", "10.0.0.1", false},
		{"0.0.0.0", "", "0.0.0.0", false},
		{"[::]", "", "localhost", false},
		{"0.0.0.0", "localhost", "etcd", false},
		{"0.0.0.0", "", "10.0.0.1", true}, // It may be one of five, whose initial-* flags have been dropped.
		{"10.0.0.1", "", "localhost", true},
		{"0.0.0.0", "etcd", "localhost", true},
		{"localhost", "localhost 10.0.0.1", "localhost", true},
	} {
		urls := func(hosts string) (urls []string) {
			for host := range strings.FieldsSeq(hosts) {
				urls = append(urls, "http://"+host+":2380")
			}
			return urls
		}
		cfg := Config{Name: DefaultName, ListenPeerURLs: urls(c.listens), InitialAdvertisePeerURLs: urls(c.advertises), AdvertiseClientURLs: urls(c.forClients)}
		flags, err := cfg.parseCluster()
		if err != nil {
			t.Fatal(err)
		}
		s := &setup{cfg: cfg, flags: flags}
		if s.mayFound(datadir.Identity{}) == c.needsInit || !s.mayFound(datadir.Identity{Founder: true}) {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}

// B1910.
func TestAMemberThatHasDroppedItsInitialFlagsIsNoLoneContainer(t *testing.T) {
	for _, stateGiven := range []bool{false, true} {
		cfg := Config{Name: "a", StateGiven: stateGiven, ListenPeerURLs: []string{"http://0.0.0.0:2380"}, AdvertiseClientURLs: []string{"http://localhost:2379"}}
		flags, err := cfg.parseCluster()
		if err != nil {
			t.Fatal(err)
		}
		if founds := (&setup{cfg: cfg, flags: flags}).mayFound(datadir.Identity{}); founds != stateGiven {
			t.Errorf("with --initial-cluster-state given %v, it founds: %v", stateGiven, founds)
		}
	}
}
