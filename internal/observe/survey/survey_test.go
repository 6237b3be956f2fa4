package survey

import (
	"errors"
	"io"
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
	relay := Answer{Endpoint: "relay:1", Status: &api.Status{ClusterId: 9, MemberId: 77, Leader: 1, Term: 2, Applied: 101, Serving: true}}
	removed := answerOf(3, func(s *api.Status) { s.Leader, s.Serving, s.Waiting = 0, false, "this replica has been removed" })
	removed.Status.Members = removed.Status.Members[:2]
	for name, c := range map[string]struct {
		answers []Answer
		healthy bool
		lines   []string
	}{
		"one endpoint describes all": {[]Answer{answerOf(2, nil)}, true, []string{
			"a a:1 leader - - - - - - - healthy", "b b:1 follower 2 100 0 - - - - healthy", "The cluster is healthy, and a leads it."}},
		"lag alone is no finding": {[]Answer{answerOf(1, nil), answerOf(2, func(s *api.Status) { s.Applied = 93 })}, true, []string{
			"b b:1 follower 2 93 7 - - - - healthy"}},
		"an unreachable member as the others see it": {[]Answer{answerOf(1, accuseC), {Endpoint: "http://c:1", Err: errors.New("frozen")}}, false, []string{
			"c c:1 unknown - - - - - - - slow: disk", "c has a slow disk: fsync takes 1s.", "c did not answer (frozen)."}},
		"a deposed leader is not believed": {[]Answer{answerOf(3, func(s *api.Status) { s.Leader, s.Term = 3, 1 }), answerOf(1, accuseC)}, false, []string{
			"a a:1 leader 2 100 0 - - - - healthy", "c c:1 follower 1 100 0 - - - - slow: disk"}},
		"the whole story from one endpoint": {[]Answer{answerOf(1, func(s *api.Status) {
			accuseC(s)
			s.Members[2].Observed = &api.Observation{Applied: 90, SlowFor: 14e9, Deposed: true,
				Vitals: &api.Vitals{Clients: 7, Window: 5e8, Latencies: []uint64{20: 100}, SyncP99: 302e6}}
		})}, false, []string{
			"c c:1 follower - 90 10 7 200 1.0 ms 302 ms slow: disk", "c has a slow disk: fsync takes 1s, for 14 s; leadership moved to a."}},
		"probation": {[]Answer{answerOf(1, func(s *api.Status) {
			accuseC(s)
			s.Members[2].Observed = &api.Observation{SlowFor: 5e9, QuietFor: 2e9}
		})}, false, []string{"c has a slow disk: fsync takes 1s, for 5.0 s. It looks well now, and is on probation."}},
		"old figures are not shown": {[]Answer{answerOf(1, func(s *api.Status) {
			s.Members[1].Observed = &api.Observation{VitalsAge: 20e9, Vitals: &api.Vitals{Clients: 7}}
		})}, false, []string{"b b:1 unknown - - - - - - - no news", "b has not been heard from for 20 s."}},
		"one reason is given once": {[]Answer{answerOf(1, wait), answerOf(2, wait)}, false, []string{
			"a a:1 waiting 2 100 0 - - - - -", "c c:1 unknown - - - - - - - -", "a, b say: waiting for c."}},
		"a trouble is a finding": {[]Answer{answerOf(1, func(s *api.Status) {
			for _, m := range s.Members[1:] {
				m.Observed = &api.Observation{Vitals: &api.Vitals{Troubles: []string{"no write completes"}}}
			}
		})}, false, []string{"b b:1 follower - - - 0 0 - 0.0 ms -", "b, c say: no write completes."}},
		"a stranger's endpoint": {[]Answer{answerOf(1, nil), {Endpoint: "x:1", Err: errors.New("refused")}}, false, []string{
			"An endpoint did not answer (refused)."}},
		"a removed replica":                   {[]Answer{removed}, false, []string{"c:1 says: this replica has been removed."}},
		"a relay":                             {[]Answer{relay}, false, []string{"relay:1 is a relay, and is serving. Ask the replicas about the cluster."}},
		"a member is believed before a relay": {[]Answer{relay, answerOf(2, nil)}, true, []string{"The cluster is healthy, and a leads it."}},
		"a learner that never started": {[]Answer{answerOf(1, func(s *api.Status) { s.Members[2].Learner = true })}, false, []string{
			"c c:1 learner - - - - - - - no news", "c has been added, but has not been heard from."}},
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
	answer := Ask(t.Context(), []string{frozen.Addr().String()}, Access{}, 20*time.Millisecond)[0]
	if answer.Err == nil || !strings.Contains(answer.Err.Error(), "no answer within 20ms") {
		t.Errorf("error = %v", answer.Err)
	}
}

func TestAGlanceSkipsOnlyTheAccused(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	for verdict, want := range map[string]string{"silent": "not waited for", "": "no answer within"} {
		witness, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer witness.Close()
		go func() {
			if conn, err := witness.Accept(); err == nil {
				defer conn.Close()
				body, _ := answerOf(1, func(s *api.Status) { s.Members[2].Slow = verdict }).Status.MarshalVT()
				conn.Write(api.AppendFrame(nil, api.Kind_KIND_ANSWER, &api.Answer{Body: body}))
				io.Copy(io.Discard, conn)
			}
		}()
		timeout := map[string]time.Duration{"silent": time.Minute, "": 300 * time.Millisecond}[verdict]
		answers := Glance(t.Context(), []string{frozen.Addr().String(), witness.Addr().String()}, Access{}, timeout)
		if err := answers[0].Err; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("verdict %q: error = %v", verdict, err)
		}
	}
}
