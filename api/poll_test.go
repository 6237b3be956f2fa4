package api

import (
	"errors"
	"testing"
	"time"
)

func TestAPollChoosesNoClusterWhileEndpointsDisagree(t *testing.T) {
	serving := func(ancestry ...uint64) *Notice {
		return &Notice{Serving: true, Leader: 1, ClusterId: ancestry[0], Ancestry: ancestry}
	}
	ours, named, stranger, restored, starting := serving(1), serving(1), serving(2), serving(3, 1), &Notice{ClusterId: 1}
	named.Members = []*Member{{ClientUrls: []string{"http://b"}}}
	forgotten, refounded := serving(1), serving(4)
	forgotten.Leader, refounded.ClusterId = 0, 1
	cutOff := serving(1)
	cutOff.Leader, cutOff.Members = 0, []*Member{{ClientUrls: []string{"http://c", "http://d", "http://e"}}}
	all := []*Member{{ClientUrls: []string{"http://a", "http://b", "http://c"}}}
	meant, twin, troubled := serving(1), serving(2), serving(1)
	meant.Members, twin.Members, troubled.Slow = all, all, []uint64{7}
	const brief, never = leastPollTimeout, StrandedAfter
	type heard = map[string]*Notice
	three, five := []string{"a", "b", "c"}, []string{"a", "b", "c", "d", "e"}
	for name, test := range map[string]struct {
		endpoints []string
		enough    int
		heard     heard
		after     time.Duration
		want      *Notice
	}{
		"the only one":                    {three[:1], 5, heard{"a": ours}, 0, ours},
		"one of two":                      {three[:2], 2, heard{"a": ours}, brief, ours},
		"one against one":                 {three[:2], 2, heard{"a": stranger, "b": ours}, never, nil},
		"a stranger among three":          {three, 3, heard{"a": stranger, "b": ours, "c": ours}, never, nil},
		"two strangers among three":       {three, 3, heard{"a": stranger, "b": stranger, "c": ours}, never, nil},
		"two strangers among five":        {five, 5, heard{"a": stranger, "b": stranger, "c": ours, "d": ours, "e": ours}, never, nil},
		"a restored copy among three":     {three, 3, heard{"a": restored, "b": ours, "c": ours}, never, nil},
		"a stranger with the same ID":     {three, 3, heard{"a": refounded, "b": ours, "c": ours}, never, nil},
		"one that advertises all":         {three, 3, heard{"c": meant}, 0, meant},
		"and two strangers":               {three, 3, heard{"a": stranger, "b": stranger, "c": meant}, 0, meant},
		"two that advertise all":          {three, 3, heard{"a": twin, "c": meant}, never, nil},
		"two that are enough":             {five, 2, heard{"a": ours, "b": ours}, 0, ours},
		"two agree, and one is silent":    {three, 3, heard{"a": ours, "b": ours}, brief, ours},
		"and it has a verdict":            {three, 3, heard{"a": troubled, "b": troubled}, judgedPollTimeout, troubled},
		"one that advertises another":     {three, 3, heard{"a": named}, brief, named},
		"the others have failed":          {three, 3, heard{"a": ours, "b": nil, "c": nil}, 0, ours},
		"an advertised one has failed":    {three, 3, heard{"a": named, "b": nil}, brief, named},
		"one has failed, and two agree":   {three, 3, heard{"a": ours, "b": nil, "c": ours}, 0, ours},
		"one has failed, one is silent":   {three, 2, heard{"a": ours, "b": nil}, pollTimeout, ours},
		"a stranger, and a member down":   {three, 2, heard{"a": stranger, "b": nil, "c": named}, never, nil},
		"a stranger, and one frozen":      {three, 2, heard{"a": stranger, "c": named}, never, nil},
		"the first knows no leader":       {five, 2, heard{"a": cutOff, "c": ours}, 0, ours},
		"and a copy is beside them":       {five, 2, heard{"a": cutOff, "b": restored, "c": ours}, never, nil},
		"a copy, and one cut off":         {five, 2, heard{"a": restored, "b": cutOff}, pollTimeout, restored},
		"only one that is cut off":        {five, 2, heard{"a": cutOff}, pollTimeout, cutOff},
		"the others are silent":           {three, 3, heard{"a": ours}, pollTimeout, ours},
		"the others never come to serve":  {three, 3, heard{"a": stranger, "b": starting, "c": starting}, StrandedAfter, nil},
		"and one has been restored":       {three, 3, heard{"a": restored, "b": starting, "c": starting}, StrandedAfter, restored},
		"the others' backup was restored": {three, 3, heard{"a": restored, "b": forgotten, "c": forgotten}, 0, restored},
	} {
		t.Run(name, func(t *testing.T) {
			var p Poll
			began := time.Unix(1, 0)
			for endpoint, n := range test.heard {
				p.Hear(endpoint, n, began)
			}
			now := began
			chosen, again := p.Decide(test.endpoints, test.enough, now)
			for !again.IsZero() {
				now = again
				chosen, again = p.Decide(test.endpoints, test.enough, now)
			}
			if chosen != test.want || now.Sub(began) != test.after || p.Open() != (chosen == nil) {
				t.Errorf("it chose %v after %v", chosen, now.Sub(began))
			}
		})
	}
}

func TestAConflictOutlastsARestartButNotADeparture(t *testing.T) {
	ours, stranger := &Notice{Serving: true, Leader: 1, ClusterId: 1}, &Notice{Serving: true, Leader: 1, ClusterId: 2}
	endpoints, now := []string{"a", "b"}, time.Unix(1, 0)
	var p Poll
	p.Hear("a", stranger, now)
	p.Hear("a", nil, now)
	for departed := now; p.Open(); now = now.Add(time.Second) {
		p.Hear("b", ours, now)
		chosen, _ := p.Decide(endpoints, 2, now)
		switch gone := now.Sub(departed); {
		case gone <= StrandedAfter && !errors.Is(p.Conflict(), ErrEndpointsDisagree):
			t.Fatalf("after %v it chose %v, and the conflict is %v", gone, chosen, p.Conflict())
		case gone >= StrandedAfter+2*time.Second && (chosen != ours || p.Conflict() != nil):
			t.Fatalf("after %v it chose %v, and the conflict is %v", gone, chosen, p.Conflict())
		}
	}
}

// B1701. A cluster that has given an address away has often lost a member too.
func TestAStrangersVerdictDoesNotEndThePollAtOnce(t *testing.T) {
	ours, stranger := &Notice{Serving: true, Leader: 1, ClusterId: 1}, &Notice{Serving: true, Leader: 1, ClusterId: 2, Slow: []uint64{7}}
	endpoints, now := []string{"a", "b"}, time.Unix(1, 0)
	var p Poll
	for i, n := range []*Notice{stranger, ours} {
		p.Hear(endpoints[i], n, now)
		if chosen, _ := p.Decide(endpoints, 2, now); chosen != nil {
			t.Fatalf("it chose %v", chosen)
		}
		now = now.Add(10 * time.Millisecond)
	}
}

func TestAPollIsPendingOnlyWhileAnEndpointMayServe(t *testing.T) {
	serving, starting := &Notice{Serving: true, Leader: 1, ClusterId: 1}, &Notice{ClusterId: 2}
	type heard = map[string]*Notice
	for name, test := range map[string]struct {
		heard heard
		after time.Duration
		want  bool
	}{
		"none has answered yet":           {nil, 0, true},
		"one stays silent":                {heard{"a": starting}, pollTimeout, false},
		"neither serves":                  {heard{"a": starting, "b": nil}, 0, false},
		"only another cluster's one does": {heard{"a": starting, "b": serving}, pollTimeout, true},
	} {
		var p Poll
		endpoints, now := []string{"a", "b"}, time.Unix(1, 0)
		for endpoint, n := range test.heard {
			p.Hear(endpoint, n, now)
		}
		if p.Decide(endpoints, 2, now); p.Pending(endpoints, now.Add(test.after)) != test.want {
			t.Errorf("%s: want %t", name, test.want)
		}
	}
}

func memberAt(cluster uint64, advertised ...string) *Notice {
	return &Notice{Serving: true, Leader: 1, ClusterId: cluster, Ancestry: []uint64{cluster}, Members: []*Member{{ClientUrls: advertised}}}
}

// settle has the first endpoint answer and the others fail, and returns the poll's choice within a minute.
func settle(p *Poll, endpoints []string, first *Notice) (chosen *Notice) {
	now := time.Unix(1, 0)
	for _, endpoint := range endpoints[1:] {
		p.Hear(endpoint, nil, now)
	}
	for until := now.Add(time.Minute); chosen == nil && now.Before(until); now = now.Add(time.Second) {
		p.Hear(endpoints[0], first, now)
		chosen, _ = p.Decide(endpoints, len(endpoints), now)
	}
	return chosen
}

// B2303
func TestAPollDoubtsAClusterThatKnowsFewOfTheEndpoints(t *testing.T) {
	two, three := []string{"a", "b"}, []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		endpoints []string
		first     *Notice
		doubted   bool
	}{
		"one member of two":         {two, memberAt(1, "a"), true},
		"one member of three":       {three, memberAt(1, "a", "x", "y"), true},
		"two members, two relays":   {[]string{"a", "b", "c", "d"}, memberAt(1, "a", "b"), false}, // B2517
		"one member has left":       {three, memberAt(1, "a", "b"), false},
		"names are not advertised":  {three, memberAt(1, "x", "y", "z"), false},
		"relays, which list nobody": {three, memberAt(1), false},
	} {
		var p Poll
		if chosen := settle(&p, test.endpoints, test.first); (chosen == nil) != test.doubted || errors.Is(p.Conflict(), ErrEndpointsInDoubt) != test.doubted {
			t.Errorf("%s: it chose %v, and the conflict is %v", name, chosen, p.Conflict())
		}
	}
}

// B2303
func TestAPollGoesOnHearingTheEndpointsThatWereSilent(t *testing.T) {
	endpoints, restored := []string{"a", "b"}, memberAt(3)
	restored.Ancestry = []uint64{3, 1}
	for name, test := range map[string]struct {
		from   string
		notice *Notice
		want   error
		awaits bool
	}{
		"it answers for the same cluster":      {"b", memberAt(1), nil, false},
		"it answers for a successor":           {"b", restored, nil, false},
		"it answers for a stranger":            {"b", memberAt(2), ErrEndpointsDisagree, true},
		"the other is given to a stranger":     {"a", memberAt(2), nil, true},
		"a login shows that it is a member":    {"a", memberAt(1, "a", "b"), nil, false},
		"a login shows that only the other is": {"a", memberAt(1, "a"), ErrEndpointsInDoubt, true},
	} {
		var p Poll
		if settle(&p, endpoints, memberAt(1)) == nil || !p.Awaits("b") {
			t.Fatal("it chose nothing, or does not await the silent endpoint")
		}
		p.Hear(test.from, test.notice, time.Unix(100, 0))
		p.Decide(endpoints, 2, time.Unix(1000, 0))
		if !errors.Is(p.Conflict(), test.want) || p.Open() != (test.want != nil) || p.Awaits("b") != test.awaits {
			t.Errorf("%s: the conflict is %v, and it is awaited: %v", name, p.Conflict(), p.Awaits("b"))
		}
		if p.Decide(endpoints[:1], 1, time.Unix(1000, 0)); p.Open() {
			t.Errorf("%s: without that endpoint, the conflict is %v", name, p.Conflict())
		}
	}
}

// B2517. The list has a live relay, three dead ones, and a member to fall back on.
func TestAMemberThatReturnsRaisesNoDoubt(t *testing.T) {
	endpoints := []string{"relay", "member", "c", "d", "e"}
	var p Poll
	settle(&p, endpoints, memberAt(1))
	p.Hear("member", memberAt(1, "member"), time.Unix(100, 0))
	if p.Decide(endpoints, len(endpoints), time.Unix(100, 0)); p.Open() {
		t.Error(p.Conflict())
	}
}
