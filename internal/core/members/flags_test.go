package members

import (
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestFlagsShowALargerCluster(t *testing.T) {
	// Each letter is a member, and a capital one a learner. The flags are a's.
	list := func(names string, flags uint64) (list []*wire.Member) {
		for _, letter := range names {
			name := strings.ToLower(string(letter))
			list = append(list, &wire.Member{Id: uint64(name[0]), Name: name, Learner: name != string(letter), Flags: flags})
		}
		return list
	}
	for _, c := range []struct {
		name, founders, members, removed, named, want string
		ranWithThem                                   bool
	}{
		{name: "a sole member", founders: "a", members: "a"},
		{name: "an old disk", founders: "a", members: "a", named: "bc", want: "bc"},
		{name: "from amid the growth", founders: "a", members: "aB", named: "bc", want: "c"},
		{name: "two of five", members: "ab", named: "bcde", want: "cde"},
		{name: "a learner that never started", founders: "a", members: "aB", named: "b"},
		{name: "flags edited ahead of a growth", founders: "abc", members: "abc", named: "bcde"},
		{name: "flags that name it alone", members: "abc"},
		{name: "founders that shrank", founders: "abc", members: "a", removed: "bc", named: "bc"},
		{name: "grown, and shrunk again", founders: "a", members: "a", removed: "bc", named: "bc"},
		{name: "shrunk, and grown again", founders: "abc", members: "a", removed: "bc", named: "de", want: "de"},
		{name: "a newcomer that named those to come", members: "ab", named: "bcde", ranWithThem: true},
	} {
		roster, flags := &wire.Roster{Members: list(c.members, 1)}, uint64(2)
		for _, m := range list(c.removed, 0) {
			roster.Removed = append(roster.Removed, m.Id)
		}
		if c.ranWithThem {
			flags = 1
		}
		var got []string
		if named := SortNamed(list(c.named, flags), false, roster, &wire.Roster{Members: list(c.founders, 0)}, roster.Members[0]); named.Outnumbered() {
			got = named.Unknown
		}
		if strings.Join(got, "") != c.want {
			t.Errorf("%s: the strangers are %q, want %q", c.name, got, c.want)
		}
	}
}
