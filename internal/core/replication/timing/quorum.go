package timing

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A QuorumWait is one replica's account of its wait for a quorum.
type QuorumWait struct {
	Took time.Duration // or unknown
	// Sync is how much of that the deciding voter's disk took.
	Sync time.Duration
	// Awaited are that voter, and all that were behind it.
	Awaited service.MemberSet
}

// unknown is the Took of a wait that nobody has accounted for. All of it then counts as the quorum's.
const unknown = time.Duration(math.MaxInt64)

// WaitIn returns the account that a leader's message carries.
func WaitIn(m *wire.Message) QuorumWait {
	if m.QuorumUs == 0 {
		return QuorumWait{Took: unknown}
	}
	return QuorumWait{time.Duration(m.QuorumUs) * time.Microsecond, time.Duration(m.SyncUs) * time.Microsecond, service.MemberSet(m.Awaited)}
}

// AddTo is the inverse of WaitIn.
func (w QuorumWait) AddTo(m *wire.Message) *wire.Message {
	m.QuorumUs, m.SyncUs, m.Awaited = max(service.Microseconds(w.Took), 1), service.Microseconds(w.Sync), uint32(w.Awaited)
	return m
}

// An account is the leader's, of the commit up to an index.
type account struct {
	index uint64
	wait  QuorumWait
}

// A measure is something that voters answer, with a number that rises.
type measure int

const (
	entries measure = iota
	heartbeats
	polls
	measures
)

type progress struct {
	reached uint64
	at      time.Duration
}

func (p *progress) raise(to uint64, now time.Duration) (rose bool) {
	if rose = to > p.reached; rose {
		*p = progress{to, now}
	}
	return rose
}

type peer struct {
	id        uint64
	progress  [measures]progress // in this term
	syncTook  time.Duration      // for its latest acknowledgement
	heardAt   time.Duration
	diskDelay time.Duration // as it last reported
}

func (p *peer) acknowledged(index uint64, syncTook, now time.Duration) {
	if p.progress[entries].raise(index, now) {
		p.syncTook = syncTook
	}
}

// peer returns a member's record, which is valid until the next call.
func (t *Tracker) peer(id uint64) *peer {
	for i := range t.peers {
		if t.peers[i].id == id {
			return &t.peers[i]
		}
	}
	t.peers = slices.DeleteFunc(t.peers, func(p peer) bool { return t.setOf(p.id) == 0 })
	t.peers = append(t.peers, peer{id: id})
	return &t.peers[len(t.peers)-1]
}

func (t *Tracker) members() []*wire.Member {
	if t.roster == nil {
		return nil
	}
	return t.roster().GetMembers()
}

func (t *Tracker) setOf(id uint64) service.MemberSet {
	for place, m := range t.members() {
		if m.Id == id {
			return 1 << place
		}
	}
	return 0
}

// Sending adds the durations to a message that is about to go to a peer.
func (t *Tracker) Sending(m *wire.Message) {
	switch kind := raftpb.MessageType(m.Raft.GetType()); {
	case kind == raftpb.MsgAppResp, m.Durable != nil:
		m.SyncUs = service.Microseconds(t.syncTook)
	case kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat:
		t.commitWait.AddTo(m)
	}
}

// Received is shown each message from a member, before Raft is.
func (t *Tracker) Received(from uint64, m *wire.Message, now time.Duration) {
	p, syncTook := t.peer(from), time.Duration(m.SyncUs)*time.Microsecond
	p.heardAt = now
	switch kind := raftpb.MessageType(m.Raft.GetType()); {
	case m.Report != nil:
		p.diskDelay = time.Duration(m.Report.DiskDelay)
	case m.Durable != nil && m.Durable.Term == t.term:
		p.acknowledged(m.Durable.Index, syncTook, now)
		p.progress[polls].raise(m.Durable.Round, now)
	case m.Raft == nil || m.Raft.Term != t.term || m.Raft.Reject:
	case kind == raftpb.MsgAppResp:
		p.acknowledged(m.Raft.Index, syncTook, now)
	case kind == raftpb.MsgHeartbeatResp && len(m.Raft.Context) == 8:
		p.progress[heartbeats].raise(binary.LittleEndian.Uint64(m.Raft.Context), now)
	case kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat:
		t.told = account{m.Raft.Commit, WaitIn(m)}
	}
}

// lastOfQuorum ranks the voters by a measure. It returns how far the last of the best quorum has got, its disk's
// time, and the set of it and all behind it. A replica answers its own heartbeats and polls at once.
func (t *Tracker) lastOfQuorum(by measure) (reached uint64, syncTook time.Duration, awaited service.MemberSet) {
	type voter struct {
		progress
		syncTook time.Duration
		place    int
	}
	voters := make([]voter, 0, 8)
	for place, m := range t.members() {
		if m.Learner {
			continue
		}
		p := t.peer(m.Id)
		v := voter{p.progress[by], p.syncTook, place}
		if m.Id == t.self && by != entries {
			v.reached = math.MaxUint64
		}
		voters = append(voters, v)
	}
	if len(voters) == 0 {
		return 0, 0, 0
	}
	slices.SortFunc(voters, func(a, b voter) int { return cmp.Or(cmp.Compare(b.reached, a.reached), cmp.Compare(a.at, b.at)) })
	behind := voters[len(voters)/2:]
	for _, v := range behind {
		awaited |= 1 << v.place
	}
	return behind[0].reached, behind[0].syncTook, awaited
}

// waitForCommit accounts for a commit that has just happened. A follower that is far from the leader may have counted the voters itself.
func (t *Tracker) waitForCommit(index uint64, now time.Duration) QuorumWait {
	if !t.leads() && t.told.index >= index {
		return t.told.wait
	}
	wait := QuorumWait{Took: unknown}
	if reached, syncTook, awaited := t.lastOfQuorum(entries); reached >= index {
		wait.Sync, wait.Awaited = syncTook, awaited
	}
	if t.leads() && len(t.uncommitted) > 0 {
		wait.Took = t.running(max(t.uncommitted[0].at, t.tenure().from), now)
	}
	return wait
}

// WaitForIndex is the leader's account of a request for a read index, which it now answers.
// That waits for heartbeats, and may then wait for the index to be committed.
func (t *Tracker) WaitForIndex(index uint64, askedAt, now time.Duration) QuorumWait {
	wait := t.commitWait
	if awaitedCommit := t.commitAt == now && index > t.commitBefore; !awaitedCommit {
		_, _, wait.Awaited = t.lastOfQuorum(heartbeats)
		wait.Sync = 0
	}
	wait.Took = t.running(askedAt, now)
	return wait
}

// WaitForPoll accounts for reads that the voters themselves have just confirmed.
func (t *Tracker) WaitForPoll() QuorumWait {
	_, _, awaited := t.lastOfQuorum(polls)
	return QuorumWait{Took: unknown, Awaited: awaited}
}

// waitSoFar accounts for a wait that no quorum has ended, by which voters have been silent or syncing for much of it.
// If the others make a quorum, the fault is the leader's.
func (t *Tracker) waitSoFar(waited, now time.Duration) QuorumWait {
	var voters, silent, syncing int
	var awaited service.MemberSet
	for place, m := range t.members() {
		if m.Learner {
			continue
		}
		voters++
		p := t.peer(m.Id)
		quiet, diskDelay := t.running(p.heardAt, now), p.diskDelay
		if m.Id == t.self {
			quiet, diskDelay = 0, t.ownDiskDelay(now)
		}
		switch {
		case service.Matters(quiet, waited):
			silent++
		case service.Matters(diskDelay, waited):
			syncing++
		default:
			continue
		}
		awaited |= 1 << place
	}
	switch spare := (voters - 1) / 2; {
	case silent > spare:
		return QuorumWait{Took: unknown, Awaited: awaited}
	case silent+syncing > spare:
		return QuorumWait{Took: unknown, Sync: unknown, Awaited: awaited}
	}
	return QuorumWait{}
}

func (t *Tracker) ownDiskDelay(now time.Duration) time.Duration {
	if len(t.unsynced) == 0 {
		return 0
	}
	return t.running(t.unsynced[0].at, now)
}
