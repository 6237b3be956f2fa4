package replica_test

import (
	"strings"
	"testing"
)

// In the scripts that these follow, a second rule would prevent the harm too. Here it cannot.

func (s *script) requireSafeEnd(t *testing.T, end, commands string) {
	t.Helper()
	if output := s.runBlock(commands); strings.Contains(output, "UNSAFE") || !strings.HasSuffix(output, end+"\n") {
		t.Error(output)
	}
}

// See vote-for-earlier-process.
func TestAVoteOfTheLastReleaseCountsOnlyForTheRunThatAsked(t *testing.T) {
	s := newScript(t)
	s.unmarked = true
	s.requireSafeEnd(t, "leaders: r1", `
		cluster size=5
		put r1 old
		isolate r2 r3
		pass to=r2 type=invitation
		hold from=r3 to=r2 type=MsgVoteResp
		move-leader from=r1 to=r2
		await held from=r3 type=MsgVoteResp
		wipe r2 r3
		heal
		await serving r2 r3
		run 100ms
		isolate r2 r5
		stop-clock r2 r5
		hold to=r2 type=invitation
		move-leader from=r1 to=r2
		put r1 new
		await answers
		deliver type=invitation
		deliver from=r3 type=MsgVoteResp
		leaders`)
}

// See copied-state-under-old-leader.
func TestACopyIsNotInstalledUnderAnOldLeaderWithALongerLog(t *testing.T) {
	newScript(t).requireSafeEnd(t, "r2=new r3=new r4=new r5=new\nserving: r1 r3 r4 r5", `
		cluster size=5 tail-bytes=1024
		put r1 old
		isolate r2
		put r1 missed times=20
		run 100ms
		isolate r1
		put r1 lost times=10
		stop-clock r1
		elect r3
		put r3 new
		run 10ms
		pass from=(r1,r4) to=r2
		pass from=r2 to=(r1,r4)
		drop from=r2 to=r1 type=fetch
		drop type=MsgPreVote
		start-clock r1
		run 500ms
		applied
		serving`)
}
