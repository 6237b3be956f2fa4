package top

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/quarrystone/steadyhand/api"
)

func answerOf(member string, samples ...*api.SampledCall) Answer {
	return Answer{Endpoint: member, Activity: &api.Activity{
		Member: member, Members: []string{"a", "b", "c"}, Window: int64(10 * time.Second), Samples: samples, HasState: true,
	}}
}

func put(client, key string, calls float64) *api.SampledCall {
	return &api.SampledCall{Client: client, Op: api.Op_OP_PUT, Key: []byte(key), Work: 1, RequestBytes: 2, Calls: calls}
}

func TestEachReplicaCountsOnce(t *testing.T) {
	a, b, foreign := answerOf("a", put("h:1", "k", 300)), answerOf("b", put("h:2", "k", 100)), answerOf("c", put("x:1", "k", 900))
	foreign.Activity.ClusterId = 1
	a.Activity.Expired = []*api.LeaseReport{{Id: 7, ExpiredIndex: 1, ExpiredAgo: 1e9}}
	b.Activity.Expired = []*api.LeaseReport{{Id: 7, ExpiredIndex: 2, ExpiredAgo: 2e9}, {Id: 7, ExpiredIndex: 1, ExpiredAgo: 9e9}}
	a.Activity.Locks = []*api.LockReport{{Name: []byte("released"), Length: 1}}
	b.Activity.Applied = 2

	r := Summarize([]Answer{a, a, b, foreign}, 5)
	want := []Load{{Name: "h", Share: 1, Calls: 40, RequestBytes: 80, Mostly: "put k"}}
	if !slices.Equal(r.Hosts, want) || r.Clients[0].Share != 0.75 || r.Keys[0].Mostly != "h:1" {
		t.Errorf("the busiest are %+v", r.Busiest)
	}
	if len(r.Expired) != 2 || r.Expired[0].ExpiredAgo != 2 || r.Expired[1].ExpiredAgo != 9 || len(r.Locks) != 0 {
		t.Errorf("the expired are %+v, and the locks %+v", r.Expired, r.Locks)
	}
	if notes := fmt.Sprint(r.Notes); !strings.Contains(notes, "c belongs to another cluster") || !strings.Contains(notes, "calls to c are missing") {
		t.Errorf("the notes are %s", notes)
	}
}

func TestPrefixesAreAsLongAsTheyAreBusy(t *testing.T) {
	samples := []*api.SampledCall{put("h:1", "/app/pods/hot/k", 300), put("h:1", "flat", 10)}
	for i := range 100 {
		samples = append(samples, put(fmt.Sprint("h:", i), fmt.Sprintf("/app/workers/%d/state", i), 1))
	}
	var got []string
	for _, l := range Summarize([]Answer{answerOf("a", samples...)}, 5).Prefixes {
		got = append(got, l.Name+" "+l.Mostly)
	}
	if want := []string{"/app/pods/hot/ h:1", "/app/workers/ h"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWhateverClientsSendStaysText(t *testing.T) {
	for _, nasty := range []string{"\x1b[2J", "a\nb", "a\tb", "\xff", "\u009b", "\u202e", "\x00"} {
		raw := []byte(nasty + "/")
		call := &api.SampledCall{Client: nasty + ":1", Relay: nasty, User: raw, Key: raw, Work: 1, Calls: 1}
		leases := []*api.LeaseReport{{Ttl: 1, User: raw, Client: raw, Key: raw}}
		a := answerOf(nasty, call)
		a.Activity.Slow, a.Activity.Costly, a.Activity.Expired = a.Activity.Samples, a.Activity.Samples, leases
		a.Activity.Locks = []*api.LockReport{{Name: raw, Length: 1, Queue: leases}}
		r := Summarize([]Answer{a, {Endpoint: nasty, Err: errors.New(nasty)}}, 5)

		texts := r.Remarks()
		for _, table := range r.Tables() {
			texts = append(texts, table.Rows[0]...)
		}
		all := strings.Join(texts, " ")
		if len(r.Tables()) != 9 || !utf8.ValidString(all) || strings.ContainsFunc(all, func(r rune) bool { return !strconv.IsPrint(r) }) {
			t.Errorf("%q gave %d tables with %q", nasty, len(r.Tables()), all)
		}
	}
}
