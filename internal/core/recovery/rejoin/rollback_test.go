package rejoin

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestAStrayThatIsAlreadySupersededCostsItsMemberNoMessages(t *testing.T) {
	const present, stray = 11, 13
	p, v := confirmed(t, new([]byte))
	dropped := func(m *wire.Message) bool {
		p.CheckProgress(v, v.Peer(2), m)
		superseded, _ := p.IsSuperseded(v, v.Peer(2), m)
		return superseded
	}
	at := func(index uint64) *wire.Mark { return &wire.Mark{Term: term, Index: index} }
	for _, index := range []uint64{10, 20} {
		dropped(&wire.Message{Boot: present, Progress: at(index), Report: &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}})
		dropped(&wire.Message{Boot: stray, Report: &wire.Report{RecordedPosition: at(5)}})
	}
	if p.marks.allow(2, at(5)) || !dropped(&wire.Message{Boot: stray, Progress: at(5)}) {
		t.Error("the stray counts")
	}
	if dropped(&wire.Message{Boot: present, Progress: at(19), Raft: new(wire.Raft)}) {
		t.Error("a message that a report overtook was dropped")
	}
}
