package native

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

func TestRelaysAreJudgedAndForgotten(t *testing.T) {
	var l relayList
	now := time.Now()
	expect := func(want string, wantSpare bool) {
		t.Helper()
		got, spare := "", l.review(now)
		for _, r := range l.judged(now) {
			got += r.Name + "=" + r.Verdict + ";"
		}
		if got != want || spare != wantSpare {
			t.Errorf("got %q and %v, want %q and %v", got, spare, want, wantSpare)
		}
	}
	l.heard(1, &api.RelayReport{Id: 1, Name: "a"}, now)
	expect("a=;", false)
	l.heard(2, &api.RelayReport{Id: 2, Name: "b", Starved: true}, now)
	expect("a=;b=cpu;", true)
	l.heard(3, &api.RelayReport{Id: 3, Name: "c", CutOff: true}, now)
	expect("a=;b=cpu;c=cut off;", false)
	l.closed(3, now)
	now = now.Add(relaySilentAfter)
	expect("a=silent;b=silent;", false)
	l.closed(1, now)
	l.closed(2, now)
	l.heard(4, &api.RelayReport{Id: 4, Name: "a"}, now)
	expect("a=;b=silent;", false)
	now = now.Add(lostRelayKept - time.Nanosecond)
	expect("a=silent;", false)
	now = now.Add(time.Nanosecond)
	expect("", false)
	l.heard(4, &api.RelayReport{Id: 4, Name: "a"}, now)
	expect("a=;", false)
}

func TestANameCannotDrawOnATerminal(t *testing.T) {
	simulate(t, func(r rig) {
		for _, name := range []string{"a\x1b[2J", "b\nThe cluster is healthy", "", "<b>c"} {
			r.connect().write(api.AppendFrame(nil, api.Kind_KIND_PING, &api.Request{Relay: &api.RelayReport{Name: name}}))
		}
		if listed := r.server.Relays(); len(listed) != 1 || listed[0].Name != "<b>c" {
			r.Errorf("listed %v", listed)
		}
	})
}

func TestNoRelayShedsJustAfterAnotherHasLeft(t *testing.T) {
	for name, leave := range map[string]func(*relayList, time.Time){
		"killed":   func(l *relayList, now time.Time) { l.closed(3, now) },
		"stopping": func(l *relayList, now time.Time) { l.heard(3, &api.RelayReport{Name: "c", Stopping: true}, now) },
	} {
		t.Run(name, func(t *testing.T) {
			var l relayList
			mayShedAt := func(now time.Time) bool {
				l.heard(1, &api.RelayReport{Name: "a", Starved: true}, now)
				l.heard(2, &api.RelayReport{Name: "b"}, now)
				return l.review(now)
			}
			now := time.Now()
			l.heard(3, &api.RelayReport{Name: "c"}, now)
			l.closed(4, now)
			if !mayShedAt(now) {
				t.Error("an ordinary client's leaving has stopped the shedding")
			}
			leave(&l, now)
			if mayShedAt(now) {
				t.Error("a still keeps out the clients whose other relay was c")
			}
			l.closed(3, now)
			if !mayShedAt(now.Add(5 * time.Second)) {
				t.Error("a does not shed again")
			}
		})
	}
}
