package native

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// Every connection gets a notice each noticePeriod. They take turns, so that the writes are
// spread out and commands do not queue behind thousands of them.
const (
	noticePeriod = time.Second
	noticeTurns  = 50
	turnTime     = noticePeriod / noticeTurns

	// electionTime is how long the lack of a leader is kept from clients. They need not know
	// who leads, and telling thousands of them would slow the election that it is about.
	electionTime = 200 * time.Millisecond
)

// RestWith lets the server sleep through the turns that have no connection, while gate is idle.
func (s *Server) RestWith(gate *idle.Gate) { s.idle.Store(gate) }

// announce sends notices until the server closes.
func (s *Server) announce() {
	timer := time.NewTimer(turnTime)
	defer timer.Stop()
	changed := s.broadcast(0)
	turn, turnAt := 0, time.Now()
	for {
		ahead := 1
		round := s.idle.Load().NextRound()
		if round != nil {
			ahead = s.turnsToNextAudience(turn)
		}
		timer.Reset(time.Duration(ahead)*turnTime - time.Since(turnAt))
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
			changed = s.broadcast(turn)
		case <-round:
		case <-timer.C:
		}
		passed := time.Since(turnAt) / turnTime
		turnAt = turnAt.Add(passed * turnTime)
		for range min(int(passed), ahead) { // A process that was kept waiting does not make up for it.
			turn = (turn + 1) % noticeTurns
			s.broadcast(turn) // The old channel is kept: a change just before this must still reach everyone.
		}
	}
}

func (s *Server) turnsToNextAudience(turn int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	ahead := 1
	for ahead < noticeTurns && len(s.turns[(turn+ahead)%noticeTurns]) == 0 {
		ahead++
	}
	return ahead
}

// broadcast sends the current status to everyone if it changes whether this replica can serve them, and
// otherwise to those whose turn it is. It returns the channel that reports the next change.
//
// A verdict is only a hint, and is not worth a packet to every client at the moment when the cluster has least
// to spare. A connection learns of it with the next frame that it is sent anyway; see addHint.
// Nor is a swap of votes, which comes at such a moment too, and changes nobody that a client may call. Each connection
// is sent the new members in its turn.
func (s *Server) broadcast(turn int) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	status, changed := s.statusForClients()
	before, first, last := s.announced, turn, turn
	newAddresses := before == nil || !slices.EqualFunc(before.Members, status.Members, sameAddress)
	if newAddresses || !slices.EqualFunc(before.Members, status.Members, sameRole) {
		s.announced, s.toldMembers = status, [noticeTurns]bool{}
	}
	if newAddresses || before.Serving != status.Serving || (before.Leader == 0) != (status.Leader == 0) ||
		before.HistoryID != status.HistoryID {
		first, last, s.announced = 0, noticeTurns-1, status
	}
	s.relaysToSpare = s.listed.review(time.Now())
	frames := s.noticeFrames(status)
	s.latest.Store(frames)
	if slow := slowMembers(status); !slices.Equal(slow, s.slow) {
		s.slow = slow
		s.verdictChanges.Add(1)
	}
	for i := first; i <= last; i++ {
		for c := range s.turns[i] {
			c.notify(frames, !s.toldMembers[i])
			if c.isOfRemovedMember(status) {
				c.close()
			}
		}
		s.toldMembers[i] = true
	}
	return changed
}

func (c *conn) isOfRemovedMember(status *service.Status) bool {
	return c.member != 0 && !slices.ContainsFunc(status.Members, func(m service.Member) bool { return m.ID == c.member })
}

// statusForClients is the backend's status, but with the last leader for the first electionTime
// without one. The caller holds s.mu.
func (s *Server) statusForClients() (*service.Status, <-chan struct{}) {
	status, changed := s.backend.Status()
	if s.led {
		s.ledAt = time.Now()
	}
	s.led = status.Leader != 0
	if !s.led && s.announced != nil && time.Since(s.ledAt) < electionTime {
		held := *status
		held.Leader, status = s.announced.Leader, &held
	}
	return status, changed
}

// sameAddress reports whether a client would call a and b alike. It calls voters and standbys, but no other learner.
func sameAddress(a, b service.Member) bool {
	return a.ID == b.ID && a.Name == b.Name && a.Zone == b.Zone && (a.Learner && !a.Standby) == (b.Learner && !b.Standby) &&
		slices.Equal(a.ClientURLs, b.ClientURLs)
}

func sameRole(a, b service.Member) bool { return a.Learner == b.Learner && a.Standby == b.Standby }

func slowMembers(s *service.Status) []uint64 {
	var slow []uint64
	if s.Shedding || s.Unanswered {
		slow = append(slow, s.MemberID)
	}
	for _, m := range s.Members {
		if m.Slow != "" && !m.Harmless {
			slow = append(slow, m.ID)
		}
	}
	return slow
}

// addHint has the newest notice sent ahead of the queue, if the verdicts have changed since c's last hint.
// It needs c.mu.
func (c *conn) addHint() {
	if changes := c.server.verdictChanges.Load(); changes != c.verdictChanges {
		c.briefNotice, c.verdictChanges = c.server.latest.Load().brief, changes
	}
}

// acknowledge tells a client at once that its hedge or ping has reached a replica that is running. It needs c.mu.
func (c *conn) acknowledge() {
	if notice := c.server.latest.Load(); notice != nil {
		c.briefNotice = notice.brief
		c.wakeWriter(poll.Prompt)
	}
}

// notices are one status as it is sent without the members, and with them.
type notices struct {
	brief []byte
	full  func() []byte
}

// noticeFrames needs s.mu.
func (s *Server) noticeFrames(status *service.Status) *notices {
	n := noticeOf(status)
	n.RelaysToSpare = s.relaysToSpare
	_, n.Revocations = s.revocations()
	return &notices{api.AppendFrame(nil, api.Kind_KIND_NOTICE, n), sync.OnceValue(func() []byte {
		for _, m := range status.Members {
			n.Members = append(n.Members, wireMember(m))
		}
		return api.AppendFrame(nil, api.Kind_KIND_NOTICE, n)
	})}
}

// notify queues a notice. It has the members if c has yet to be sent them as they are now, and may know them.
//
// With authentication on, that takes a relay that the operator has named, or a credential that is still valid.
// So a client gets them with the answer to its login or its first call, and any other relay with that of a client's call.
func (c *conn) notify(frames *notices, membersChanged bool) {
	check := membersChanged || !c.knowsMembers.Load()
	entitled := check && (c.relay || c.hasValidCredential())
	c.mu.Lock()
	defer c.mu.Unlock()
	if check {
		c.knowsMembers.Store(entitled)
	}
	if entitled {
		c.fullNotice, c.briefNotice = frames.full(), nil
	} else {
		c.briefNotice = frames.brief
	}
	c.wakeWriter(poll.Background)
}

// hasValidCredential is always true while authentication is off. It takes c.mu.
func (c *conn) hasValidCredential() bool {
	c.mu.Lock()
	shown := [][]byte{slices.Clone(c.proof), c.loginToken}
	c.mu.Unlock()
	return slices.ContainsFunc(shown, func(credential []byte) bool {
		return c.server.backend.Tenant(credential, c.address) != share.Unauthenticated
	})
}

// tellMembers sends them ahead of the queue, unless c has them already. Its client has just proved to be a user. It needs c.mu.
func (c *conn) tellMembers() {
	if latest := c.server.latest.Load(); latest != nil && !c.knowsMembers.Swap(true) {
		c.fullNotice, c.briefNotice = latest.full(), nil
		c.wakeWriter(poll.Background)
	}
}

func noticeOf(s *service.Status) *api.Notice {
	n := &api.Notice{
		ClusterId: s.ClusterID, HeaderClusterId: s.HeaderClusterID, MemberId: s.MemberID, Term: s.Term, Leader: s.Leader,
		Applied: s.Applied, Serving: s.Serving, Waiting: s.PublicWaiting(), HistoryId: s.HistoryID, AuthEnabled: s.AuthEnabled,
		Slow: slowMembers(s), Ancestry: s.Ancestry, Stalled: s.Stalled, TokenSeconds: uint32(s.TokenLife / time.Second), Zone: s.Zone,
	}
	for _, a := range s.Alarms {
		if !slices.Contains(n.Alarms, int32(a.Type)) {
			n.Alarms = append(n.Alarms, int32(a.Type))
		}
	}
	return n
}

func wireMember(m service.Member) *api.Member {
	return &api.Member{
		Id: m.ID, Name: m.Name, Zone: m.Zone, ClientUrls: m.ClientURLs, Slow: m.Slow, Evidence: m.Evidence, Learner: m.Learner, Standby: m.Standby,
	}
}

// Describe returns a status as operators are sent it.
func Describe(s *service.Status) *api.Status {
	size, quota := s.Usage()
	out := &api.Status{
		ClusterId: s.ClusterID, MemberId: s.MemberID, Leader: s.Leader, Term: s.Term,
		Commit: s.Commit, Applied: s.Applied, Revision: s.Revision,
		StateBytes: size, QuotaBytes: quota, Serving: s.Serving, Waiting: s.Waiting,
		Received: s.Received, Ancestry: s.Ancestry,
		Lineage: s.Lineage, OtherHistory: s.OtherHistory, ClusterVersion: s.ClusterVersion,
		Swaps: s.Swaps, SwapObstacle: s.SwapObstacle, HeldSwaps: s.HeldSwaps,
	}
	for _, m := range s.Members {
		member := wireMember(m)
		member.Name, member.PeerUrls = s.Label(m.ID), m.PeerURLs
		member.Observed = &api.Observation{
			Applied: m.Applied, Vitals: m.Vitals, VitalsAge: int64(m.VitalsAge),
			SlowFor: int64(m.SlowFor), QuietFor: int64(m.QuietFor), Deposed: m.Deposed,
		}
		out.Members = append(out.Members, member)
	}
	return out
}
