package api

import (
	"slices"
	"strings"
	"testing"
)

func listing(applied uint64, urls string) *Notice {
	n := &Notice{ClusterId: 1, Leader: 1, Serving: true, Applied: applied}
	for url := range strings.FieldsSeq(urls) {
		url, learner := strings.CutSuffix(url, "?")
		url, standby := strings.CutSuffix(url, "+")
		if !strings.Contains(url, "://") {
			url = "http://" + url
		}
		n.Members = append(n.Members, &Member{ClientUrls: []string{url}, Learner: learner || standby, Standby: standby})
	}
	return n
}

func TestWhoIsFound(t *testing.T) {
	for _, c := range []struct{ why, configured, members, want string }{
		{"a majority", "a:1 http://b:1/", "a:1 b:1 c:1", "http://c:1"},
		{"one replica", "a:1", "a:1 b:1 c:1", ""},
		{"a cluster of one that may grow", "a:1", "a:1", ""},
		{"a minority", "a:1 b:1", "a:1 b:1 c:1 d:1 e:1", ""},
		{"other names for them", "x:1 y:1 z:1", "a:1 b:1 c:1", ""},
		{"a learner", "a:1 b:1", "a:1 b:1 c:1?", ""},
		{"standbys", "a:1 b:1", "a:1 b:1 c:1 d:1+ e:1+", "http://c:1 http://d:1 http://e:1"},
		{"voters that have become standbys", "a:1 b:1 c:1", "a:1+ b:1+ c:1 d:1 e:1", "http://d:1 http://e:1"},
		{"one replica and its standby", "a:1", "a:1 b:1+", ""},
		{"a member that advertises loopback", "a:1 b:1", "a:1 b:1 localhost:1", ""},
		{"a member that advertises any address", "a:1 b:1", "a:1 b:1 0.0.0.0:1", ""},
		{"all on this machine", "127.0.0.1:1 127.0.0.1:2", "127.0.0.1:1 127.0.0.1:2 127.0.0.1:3", "http://127.0.0.1:3"},
		{"a member without TLS", "a:1 b:1", "https://a:1 https://b:1 c:1", ""},
	} {
		var d Directory
		if d.Hear(strings.Fields(c.configured), false, listing(1, c.members)); !slices.Equal(d.Found, strings.Fields(c.want)) {
			t.Errorf("%s: found %v", c.why, d.Found)
		}
	}
}

func TestTLSIsNotGivenUpForMembersThatAdvertiseNone(t *testing.T) {
	for _, c := range []struct {
		configured    string
		withTLS       bool
		members, want string
	}{
		{"https://a:1 https://b:1", false, "a:1 b:1 c:1", ""},
		{"a:1 b:1", true, "a:1 b:1 c:1", ""},
		{"https://a:1 https://b:1 https://c:1", true, "a:1 https://b:1 https://c:1 https://d:1 https://e:1 f:1", ""},
		{"a:1 b:1 c:1 d:1", true, "a:1 https://b:1 https://c:1 https://d:1 e:1", ""},
		{"a:1 https://b:1", true, "https://a:1 https://b:1 https://c:1", "https://c:1"},
		{"http://a:1 http://b:1", true, "a:1 b:1 c:1", "http://c:1"},
	} {
		var d Directory
		if d.Hear(strings.Fields(c.configured), c.withTLS, listing(1, c.members)); !slices.Equal(d.Found, strings.Fields(c.want)) {
			t.Errorf("%s, with the members %s, found %v", c.configured, c.members, d.Found)
		}
	}
}

func TestMembersAreFollowedUntilNoneIsLeft(t *testing.T) {
	var d Directory
	configured := []string{"a:1", "b:1", "c:1"}
	d.Hear(configured, false, listing(1, "a:1 b:1 c:1"))
	d.Hear(configured, false, listing(5, "d:1 e:1 c:1"))
	d.Hear(configured, false, listing(9, "f:1 e:1 g:1"))
	stranger := listing(99, "x:1")
	stranger.ClusterId = 2
	if d.Hear(configured, false, listing(5, "d:1 e:1 c:1")) || d.Hear(configured, false, stranger) || !d.Foreign(stranger) {
		t.Error("an old list, or another cluster's, was believed")
	}
	if want := []string{"http://f:1", "http://e:1", "http://g:1"}; !slices.Equal(d.Found, want) {
		t.Errorf("found %v", d.Found)
	}
}
