package api

import "testing"

func TestOnlyARestoreMaySucceedACluster(t *testing.T) {
	own := Ancestry{2, 1}
	for name, c := range map[string]struct {
		rival Ancestry
		want  bool
	}{
		"itself, after an accepted risk": {Ancestry{2, 1}, true},
		"restored from its backup":       {Ancestry{3, 2, 1}, true},
		"restored twice over":            {Ancestry{4, 3, 2, 1}, true},
		"its own restore, done again":    {Ancestry{3, 1}, true},
		"the one that it replaced":       {Ancestry{1}, false},
		"founded afresh":                 {Ancestry{3}, false},
		"restored from another's backup": {Ancestry{4, 3}, false},
		"one that does not say":          {nil, false},
	} {
		if got := c.rival.MaySucceed(own); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
