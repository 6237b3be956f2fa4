package node

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// B2301.
func TestWhichFoundersNeedInit(t *testing.T) {
	for _, c := range []struct {
		listens, advertises, others string
		needsInit                   bool
	}{
		{"localhost", "", "", false},
		{"0.0.0.0", "", "", true},
		{"[::]", "", "", true},
		{"0.0.0.0", "localhost", "", true},
		{"10.0.0.1", "", "", true},
		{"0.0.0.0", "etcd", "", true},
		{"localhost", "localhost 10.0.0.1", "", true},
		{"localhost", "localhost", "127.0.0.2", false},
		{"10.0.0.1", "10.0.0.1", "10.0.0.2", true},
		{"10.0.0.1", "10.0.0.1", "10.0.0.2 10.0.0.3", false},
	} {
		urls := func(hosts string) (urls []string) {
			for host := range strings.FieldsSeq(hosts) {
				urls = append(urls, "http://"+host+":2380")
			}
			return urls
		}
		cfg := Config{Name: DefaultName, ListenPeerURLs: urls(c.listens), InitialAdvertisePeerURLs: urls(c.advertises)}
		for i, other := range urls(c.others) {
			cfg.InitialCluster = cmp.Or(cfg.InitialCluster, cfg.aloneCluster()) + fmt.Sprintf(",m%d=%s", i, other)
		}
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
func TestAMemberThatHasDroppedItsInitialFlagsFoundsNothing(t *testing.T) {
	cfg := Config{Name: "a", ListenPeerURLs: []string{"http://0.0.0.0:2380"}, AdvertiseClientURLs: []string{"http://localhost:2379"}}
	flags, err := cfg.parseCluster()
	if err != nil {
		t.Fatal(err)
	}
	if (&setup{cfg: cfg, flags: flags}).mayFound(datadir.Identity{}) {
		t.Error("it founds")
	}
}
