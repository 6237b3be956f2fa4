package checkpoint

import (
	"errors"
	"math/rand/v2"
	"testing"
)

func addDeferred(c *Chain, base bool, letters string) error {
	if err := errors.Join(c.Begin(base), c.Append([]byte(letters))); err != nil {
		return err
	}
	return c.Defer(Meta{Index: uint64(letters[0]), Term: 3, Cursor: []byte(letters)})
}

func TestACrashKeepsOnlyPublishedFiles(t *testing.T) {
	deferral := func(base bool, letters string) func(*Chain) error {
		return func(c *Chain) error { return addDeferred(c, base, letters) }
	}
	steps := []struct {
		do    func(*Chain) error
		state string
	}{
		{deferral(false, "lost"), "abcdef"},
		{func(c *Chain) error { c.Abort(); return nil }, "abcdef"},
		{deferral(false, "g"), "abcdef"},
		{deferral(true, "x"), "abcdef"},
		{(*Chain).Publish, "abcdefg"},
		{deferral(false, "y"), "abcdefg"},
		{func(c *Chain) error { return errors.Join(c.Begin(false), c.Append([]byte("z"))) }, "abcdefg"},
		{(*Chain).Publish, "x"},
		{func(c *Chain) error { c.SweepAll(); return c.Publish() }, "xy"},
		{func(c *Chain) error { return c.Commit(Meta{Index: 'z'}) }, "xyz"},
	}
	for at, ended := 1, false; !ended; at++ {
		for seed := range uint64(10) {
			mem, c := threeFiles(t)
			mem.CrashAt(at)
			before, after := "abcdef", ""
			for _, step := range steps {
				after = step.state
				if step.do(c) != nil {
					break
				}
				before = after
			}
			if ended = !mem.Crashed(); ended && before != "xyz" {
				t.Fatalf("the step to %q failed", after)
			}
			mem.Crash(rand.New(rand.NewPCG(seed, 0)))
			c, state, report := load(t, mem)
			_, bytes := c.Latest()
			if (state != before && state != after) || report != nil || bytes != mem.Used() {
				t.Fatalf("a crash in operation %d left %q, %d bytes in a folder of %d, and the report %q; want %q or %q",
					at, state, bytes, mem.Used(), report, before, after)
			}
		}
	}
}

func TestAFileCannotPassADeferredOne(t *testing.T) {
	mem, c := threeFiles(t)
	must(t, addDeferred(c, false, "g"))
	if add(c, false, "h") == nil || !errors.Is(c.Publish(), ErrNoneDeferred) {
		t.Error("it was committed, or the error left the deferred one")
	}
	must(t, add(c, false, "i"))
	if _, state, _ := load(t, mem); state != "abcdefi" {
		t.Errorf("the state is %q", state)
	}
}
