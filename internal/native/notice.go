package native

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

// Every connection gets a notice each noticePeriod. They take turns, so that the writes are
// spread out and commands do not queue behind thousands of them.
const (
	noticePeriod = time.Second
	noticeTurns  = 50
)

// announce sends notices until the server closes.
func (s *Server) announce() {
	ticker := time.NewTicker(noticePeriod / noticeTurns)
	defer ticker.Stop()
	changed := s.broadcast(0, true)
	for turn := 0; ; {
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
			changed = s.broadcast(turn, true)
		case <-ticker.C:
			// The old channel is kept: a change just before this tick must still reach everyone.
			turn = (turn + 1) % noticeTurns
			s.broadcast(turn, false)
		}
	}
}

// broadcast sends the current status to everyone, or else to the connections whose turn it is.
// It returns the channel that reports the next change.
func (s *Server) broadcast(turn int, everyone bool) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	status, changed := s.backend.Status()
	withMembers := !slices.EqualFunc(s.roster, status.Members, sameToClients)
	s.roster = status.Members
	audience := s.turns[turn : turn+1]
	if everyone || withMembers {
		audience = s.turns[:]
	}
	frame := noticeFrame(status, withMembers)
	for _, conns := range audience {
		for c := range conns {
			c.notify(frame, withMembers)
		}
	}
	return changed
}

// sameToClients ignores the evidence, whose figures change all the time.
func sameToClients(a, b service.Member) bool {
	return a.ID == b.ID && a.Name == b.Name && a.Slow == b.Slow && slices.Equal(a.ClientURLs, b.ClientURLs)
}

func noticeFrame(s *service.Status, withMembers bool) []byte {
	n := &api.Notice{
		ClusterId: s.ClusterID, MemberId: s.MemberID, Term: s.Term, Leader: s.Leader,
		Applied: s.Applied, Serving: s.Serving, Waiting: s.Waiting,
	}
	for _, m := range s.Members {
		if m.Slow != "" {
			n.Slow = append(n.Slow, m.ID)
		}
		if withMembers {
			n.Members = append(n.Members, wireMember(m))
		}
	}
	return api.AppendFrame(nil, api.Kind_KIND_NOTICE, n)
}

func wireMember(m service.Member) *api.Member {
	return &api.Member{Id: m.ID, Name: m.Name, ClientUrls: m.ClientURLs, Slow: m.Slow, Evidence: m.Evidence}
}

func wireStatus(s *service.Status) *api.Status {
	out := &api.Status{
		ClusterId: s.ClusterID, MemberId: s.MemberID, Leader: s.Leader, Term: s.Term,
		Commit: s.Commit, Applied: s.Applied, Revision: s.Revision,
		StateBytes: s.StateBytes, QuotaBytes: s.QuotaBytes, Serving: s.Serving, Waiting: s.Waiting,
	}
	for _, m := range s.Members {
		member := wireMember(m)
		member.PeerUrls = m.PeerURLs
		out.Members = append(out.Members, member)
	}
	return out
}
