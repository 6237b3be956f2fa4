package wholenode

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// B2541. The leader makes its own connections anew. Those that the follower made still carry its messages, but bring
// back no acknowledgement of a long one's parts, as behind a proxy that has hung in one direction.
func TestALongWriteThatIsNeverAcknowledgedStopsNoFollower(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		leader := s.leader()
		followers := slices.DeleteFunc(slices.Clone(s.replicas), func(m *machine) bool { return m == leader })
		worker := s.client(clientKind{"stock-follower", false, func(*cluster) []*machine { return followers[:1] }})
		defer s.network.Stall(func(from, to string) bool { return from == leader.host && to == followers[0].host }, 1)(true)
		time.Sleep(15 * time.Second) // The detour has ended by then.
		if s.leader() != leader {
			s.t.Fatal("the leader has changed, so the stall is not on its link")
		}
		for _, bytes := range []int{80 << 10, 1, 80 << 10} {
			if _, err := worker.Put(s.within(5*time.Second), "k", strings.Repeat("x", bytes)); err != nil {
				s.t.Errorf("a put of %d bytes ended with %v", bytes, err)
			}
		}
	})
}
