package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
)

func TestABrokenInvariantIsCountedAndLoggedOnce(t *testing.T) {
	invariant.Strict = false
	defer func() { invariant.Strict = true }()
	var out strings.Builder
	var broken brokenInvariants
	log := slog.New(slog.NewTextHandler(&out, nil))
	before, _ := invariant.Unmet()
	for i := range uint64(2) {
		invariant.Expect("a test's own", false)
		if times := broken.look(log); times != before+i+1 {
			t.Errorf("after %d failures the count has risen by %d", i+1, times-before)
		}
	}
	if strings.Count(out.String(), "a test's own") != 1 || !strings.HasSuffix(broken.trouble, "a test's own") {
		t.Errorf("the log has %q, and the status %q", &out, broken.trouble)
	}
}
