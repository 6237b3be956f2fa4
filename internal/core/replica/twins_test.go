package replica

import (
	"errors"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const admittedAt = 5

// ignoresFirstRun gives a report from a member's first run to a replica whose log ends with the entry that lets in a second.
func ignoresFirstRun(commit uint64, resumed bool) error {
	const member, first, second = 3, 11, 13
	r := new(Replica)
	r.commit = commit
	r.memLog.append(entriesOfTerm(1, 1, admittedAt))
	r.record.floors.raise(member, &wire.Mark{Term: 1, Index: admittedAt, Run: second})
	report := &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED, Resumed: resumed, LetIn: !resumed, LastTerm: 1, LastIndex: 1}
	if !r.isOusted(&peer{ID: member}, &wire.Message{Boot: first, Report: report}) {
		return errors.New("the first run is still heard")
	}
	return nil
}

func TestARunIsOustedOnceASecondIsLetIn(t *testing.T) {
	if err := ignoresFirstRun(admittedAt, false); err != nil {
		t.Fatal(err)
	}
}

func TestAResumedRunIsOustedOnceASecondIsLetIn(t *testing.T) {
	knownbug.Expect(t, "B1121", "still heard", ignoresFirstRun(admittedAt, true))
}

// A follower's acknowledgement commits the entry before the follower can know that.
func TestAWitnessThatMissedTheCommitOustsTheFirstRun(t *testing.T) {
	knownbug.Expect(t, "B1121", "still heard", ignoresFirstRun(admittedAt-1, false))
}
