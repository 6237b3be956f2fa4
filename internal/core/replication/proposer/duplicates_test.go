package proposer

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestOnlyACopyThatWillBeAnsweredIsLeftOut(t *testing.T) {
	f := newDuplicateFilter(1024, 1)
	for _, step := range []struct {
		what          string
		command       *api.Command
		applied, next uint64
		logged        bool
	}{
		{"the first copy", &api.Command{Session: 7, Sequence: 2}, 5, 10, true},
		{"its hedge", &api.Command{Session: 7, Sequence: 2}, 9, 11, false},
		{"an earlier write that comes later", &api.Command{Session: 7, Sequence: 1}, 9, 11, true},
		{"another user's copy", &api.Command{Session: 7, Sequence: 2, Credential: []byte("x")}, 9, 11, true},
		{"a copy that the first did not answer", &api.Command{Session: 7, Sequence: 2}, 10, 12, true},
		{"a hedge of that", &api.Command{Session: 7, Sequence: 2}, 11, 13, false},
		{"a lent write", &api.Command{Session: 3, Sequence: 1}, 11, 13, true},
		{"the same again", &api.Command{Session: 3, Sequence: 1}, 11, 13, true},
	} {
		if logged := f.take(step.command, 3, step.applied, step.next); logged != step.logged {
			t.Errorf("%s: logged is %v", step.what, logged)
		}
	}
}

func TestAFullFilterKnowsNearlyAllRecentWrites(t *testing.T) {
	const size, writes, recent = 1 << 14, 1 << 16, 1 << 11
	f := newDuplicateFilter(size, 1)
	write := func(i uint64) *api.Command { return &api.Command{Session: i % 300, Sequence: i / 300} }
	for i := range uint64(writes) {
		if !f.note(write(i), 0, 1+i/64) {
			t.Fatalf("write %d was taken for a duplicate", i)
		}
	}
	forgotten := 0
	for i := uint64(writes - recent); i < writes; i++ {
		if f.note(write(i), 0, writes) {
			forgotten++
		}
	}
	if forgotten > recent/100 {
		t.Errorf("%d of the last %d were forgotten", forgotten, recent)
	}
}
