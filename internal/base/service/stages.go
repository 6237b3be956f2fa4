package service

import (
	"encoding/binary"
	"time"
)

// A Stage is one of the things that a call waits for. Every moment of a call belongs to exactly one,
// so a call's stages add up to its time. docs/monitoring.md says what to do about each.
//
// The numbers cross the network in Timing.Append, so a new stage goes at the end.
type Stage uint8

const (
	// StageClient is the time before this copy was sent, by the word of Steadyhand's client.
	StageClient Stage = iota
	// StageRelay is all the time in a relay, its sockets and its earlier copies included.
	StageRelay
	// StageNetwork is a relay's round trip to the replica that answered.
	StageNetwork
	// StageSocket is the time for which the request lay unread at the replica.
	StageSocket
	// StageFrontend is the wait for the consensus loop, for admission, and for a batch or a round of reads.
	StageFrontend
	// StagePause is the time for which the replica's consensus loop was due to run, and did not.
	StagePause
	// StageElection is the time for which the replica knew no leader.
	StageElection
	// StageLeader is the way to the leader, the wait there, and the way back, with any attempts that were lost.
	StageLeader
	// StageSync is the wait for the disk of the voter that completed the quorum.
	StageSync
	// StageQuorum is the rest of the wait for a quorum: that voter's network, and its processors.
	StageQuorum
	// StageApply is the wait for the state loop, and the work there.
	StageApply
	// StageAnswer runs from the result until the socket has taken the answer.
	StageAnswer

	// Stages is how many there are.
	Stages
)

var stageNames = [Stages]string{
	"client", "relay", "network", "socket", "frontend", "pause", "election", "leader", "sync", "quorum", "apply", "answer",
}

func (s Stage) String() string { return stageNames[s] }

// A MemberSet has one bit for each member, by its place in Status.Members. It is only shown to people, since
// two processes may for a moment have different lists.
type MemberSet uint32

// Has reports whether the set has the member at a place.
func (m MemberSet) Has(place int) bool { return m>>place&1 != 0 }

// A Timing says where a call's time went.
type Timing struct {
	Stages [Stages]time.Duration
	// Awaited are the members that held the call up. A quorum's wait names all that had yet to answer, since any would have ended it.
	Awaited MemberSet
}

// Total is the sum of the stages.
func (t *Timing) Total() (total time.Duration) {
	for _, d := range &t.Stages {
		total += d
	}
	return total
}

// Matters reports whether a part of a call's time is large enough for whoever caused it to be named.
func Matters(part, whole time.Duration) bool { return part > 0 && 4*part >= whole }

// Append encodes the timing as api.Answer's, in varints: the set, and then each stage in microseconds.
func (t *Timing) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(t.Awaited))
	for _, d := range &t.Stages {
		b = binary.AppendUvarint(b, uint64(Microseconds(d)))
	}
	return b
}

// ParseTiming is the inverse of Append. Stages that are missing or malformed are zero, and unknown ones are ignored.
func ParseTiming(b []byte) (t Timing) {
	next := func() uint32 {
		value, n := binary.Uvarint(b)
		b = b[max(n, 0):]
		return uint32(value)
	}
	t.Awaited = MemberSet(next())
	for s := range t.Stages {
		t.Stages[s] = time.Duration(next()) * time.Microsecond
	}
	return t
}

// Microseconds is a duration as messages carry it. One of over an hour counts as an hour.
func Microseconds(d time.Duration) uint32 { return uint32(min(max(d, 0), time.Hour).Microseconds()) }
