package replica

import "github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"

// A lifecycle says whether a replica answers clients, or else the weightiest reason why it does not.
// It follows from the state of the parts, so it is worked out and never stored.
type lifecycle uint8

const (
	lifeServing lifecycle = iota

	lifeStopping
	lifeOutdated
	lifeRemoved
	lifeJoining
	lifeLeaving
	lifeDiverged
	lifeAbandoned // the cluster may have gone on in another history
	lifeCopying
	lifeUnconfirmed
	lifeAwaitingJump
	lifeBehindLeader
	lifeBehindDisk
)

func (r *Replica) lifecycle() lifecycle {
	switch leader := r.view().ReportedLeader(); {
	case r.stopping:
		return lifeStopping
	case r.Outdated() != nil:
		return lifeOutdated
	case r.group.Removed():
		return lifeRemoved
	case r.group.Self() == nil:
		return lifeJoining
	case r.handover.Leaving(r.now):
		return lifeLeaving
	case r.diverged:
		return lifeDiverged
	case r.forks.MayBeAbandoned(r.view()):
		return lifeAbandoned
	case r.fetcher.importing():
		return lifeCopying
	case !r.rejoin.Current() || !r.summary.Lineage.Named() || r.summary.LacksHistory:
		return lifeUnconfirmed
	case r.awaitsJump(), rejoin.OthersLeftForLaterEpoch(r.view()):
		return lifeAwaitingJump
	case leader != nil && leader.Report.FirstIndex > r.memLog.Last().Index+1:
		return lifeBehindLeader
	case r.leftBehindAt != 0 && r.now-r.leftBehindAt >= leftBehindAfter:
		return lifeBehindDisk
	}
	return lifeServing
}

// catchingUp reports whether the stage passes by itself, while the others serve.
func (l lifecycle) catchingUp() bool {
	return l == lifeCopying || l == lifeBehindLeader || l == lifeBehindDisk
}

const divergedAdvice = "this replica's state differs from the majority's: stop it, empty its data folder and start it again"

var lifecycleReasons = [...]string{
	lifeStopping:     "stopping",
	lifeOutdated:     "stopping: this program is too old for the cluster's version",
	lifeRemoved:      removedAdvice,
	lifeJoining:      "joining: waiting to hear from the members",
	lifeLeaving:      "leaving: this replica is about to be removed",
	lifeDiverged:     divergedAdvice,
	lifeCopying:      "catching up: copying state from a peer",
	lifeUnconfirmed:  "restarted: waiting to catch up and be confirmed by the others",
	lifeAwaitingJump: "beginning a new history: waiting for its first entry to be committed",
	lifeBehindLeader: "catching up: too far behind the leader",
	lifeBehindDisk:   "catching up: the disk is too slow, or too short of room, to take more of the log",
}

// whyNotServing puts the lifecycle in words for an operator. It is empty while the replica serves.
func (r *Replica) whyNotServing() string {
	stage := r.lifecycle()
	if stage == lifeAbandoned {
		return r.forks.Describe(r.view())
	}
	if stage == lifeUnconfirmed && r.summary.LacksHistory && r.rejoin.Current() {
		return "restarted: it lacks the oldest history, and waits for the leader to trim that, or for a compaction"
	}
	return lifecycleReasons[stage]
}
