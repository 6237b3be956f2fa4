package survey

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// answerOf is member id's, in a healthy cluster of a, b and c that a leads.
func answerOf(id uint64, change func(*api.Status)) Answer {
	s := &api.Status{ClusterId: 9, MemberId: id, Leader: 1, Term: 2, Applied: 100, Serving: true}
	for i, name := range []string{"a", "b", "c"} {
		s.Members = append(s.Members, &api.Member{Id: uint64(i + 1), Name: name, ClientUrls: []string{"http://" + name + ":1"}})
	}
	if change != nil {
		change(s)
	}
	return Answer{Endpoint: s.Members[id-1].Name + ":1", Status: s}
}

func TestReports(t *testing.T) {
	accuseC := func(s *api.Status) { s.Members[2].Slow, s.Members[2].Evidence = "disk", "fsync takes 1s" }
	wait := func(s *api.Status) { s.Leader, s.Serving, s.Waiting = 0, false, "waiting for c" }
	for name, c := range map[string]struct {
		answers []Answer
		healthy bool
		lines   []string
	}{
		"one endpoint describes all": {[]Answer{answerOf(2, nil)}, true, []string{
			"a a:1 leader - - - healthy", "b b:1 follower 2 100 0 healthy", "The cluster is healthy, and a leads it."}},
		"lag alone is no finding": {[]Answer{answerOf(1, nil), answerOf(2, func(s *api.Status) { s.Applied = 93 })}, true, []string{
			"b b:1 follower 2 93 7 healthy"}},
		"an unreachable member as the others see it": {[]Answer{answerOf(1, accuseC), {Endpoint: "http://c:1", Err: errors.New("frozen")}}, false, []string{
			"c c:1 unknown - - - slow: disk", "c has a slow disk: fsync takes 1s.", "c did not answer (frozen)."}},
		"a deposed leader is not believed": {[]Answer{answerOf(3, func(s *api.Status) { s.Leader, s.Term = 3, 1 }), answerOf(1, accuseC)}, false, []string{
			"a a:1 leader 2 100 0 healthy", "c c:1 follower 1 100 0 slow: disk"}},
		"one reason is given once": {[]Answer{answerOf(1, wait), answerOf(2, wait)}, false, []string{
			"a a:1 waiting 2 100 0 -", "c c:1 unknown - - - -", "a, b say: waiting for c."}},
		"a stranger's endpoint": {[]Answer{answerOf(1, nil), {Endpoint: "x:1", Err: errors.New("refused")}}, false, []string{
			"An endpoint did not answer (refused)."}},
		"nobody": {[]Answer{{Endpoint: "x:1", Err: errors.New("refused")}}, false, []string{"No replica answered."}},
		"two clusters": {[]Answer{answerOf(1, nil), answerOf(2, func(s *api.Status) { s.ClusterId++ })}, false, []string{
			"The endpoints belong to different clusters."}},
	} {
		t.Run(name, func(t *testing.T) {
			report := Summarize(c.answers)
			var text strings.Builder
			if err := report.WriteText(&text); err != nil || report.Healthy != c.healthy {
				t.Errorf("healthy = %v, error %v:\n%s", report.Healthy, err, &text)
			}
			var lines []string
			for line := range strings.Lines(text.String()) {
				lines = append(lines, strings.Join(strings.Fields(line), " "))
			}
			for _, want := range c.lines {
				if !slices.Contains(lines, want) {
					t.Errorf("no line %q in:\n%s", want, &text)
				}
			}
		})
	}
}

func TestAFrozenReplicaIsNotWaitedFor(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts, and nobody answers.
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	answer := Ask(t.Context(), []string{frozen.Addr().String()}, nil, 20*time.Millisecond)[0]
	if answer.Err == nil || !strings.Contains(answer.Err.Error(), "no answer within 20ms") {
		t.Errorf("error = %v", answer.Err)
	}
}
