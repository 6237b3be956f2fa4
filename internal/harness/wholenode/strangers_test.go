package wholenode

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
)

// B2303. The scene's cluster is the stranger: a new client and a new relay list one of its members, and two of their own that are away.
func TestNobodyBeginsWithAClusterThatKnowsFewOfItsEndpoints(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		away := []*machine{{scheme: "http://", host: "10.0.8.1"}, {scheme: "http://", host: "10.0.8.2"}}
		stale := append(away, s.replicas[0])
		s.stop(s.relays[0])
		s.relays[0].upstream = stale
		s.start(s.relays[0])
		direct := s.newClient(clientKind{"native", true, func(*cluster) []*machine { return stale }})
		if _, err := direct.Put(s.within(callTimeout), "lost", ""); !errors.Is(err, api.ErrEndpointsInDoubt) {
			s.t.Errorf("the client's put ended with %v", err)
		}
		time.Sleep(time.Minute)
		if _, err := s.newClient(waysIn[1]).Put(s.within(callTimeout), "lost", ""); err == nil {
			s.t.Error("the relay took a put")
		}
		if must(s.client(waysIn[0]).Get(s.within(callTimeout), "lost", clientv3.WithCountOnly())).Count > 0 {
			s.t.Error("the stranger has the key")
		}
	})
}

// B2303. Relays advertise nothing, so nothing is evidence against the one that is left.
func TestANewClientOfRelaysDoesNotWaitForADeadOne(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		s.powerOff(s.relays[0])
		cli := s.newClient(clientKind{"native-relays", true, allRelays})
		for range 60 {
			if _, err := cli.Put(s.within(time.Second), "k", ""); err != nil {
				s.t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
	})
}
