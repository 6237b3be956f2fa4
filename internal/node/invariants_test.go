package node

import (
	"log/slog"
	"strings"
	"testing"
)

func TestABrokenInvariantIsCountedAndLoggedOnce(t *testing.T) {
	var out strings.Builder
	broken := brokenInvariants{log: slog.New(slog.NewTextHandler(&out, nil))}
	if broken.note(0, ""); out.Len() > 0 || broken.trouble != "" {
		t.Errorf("with none broken, the log has %q, and the status %q", &out, broken.trouble)
	}
	broken.note(1, "a <= b")
	broken.note(2, "a <= b")
	if broken.times != 2 || strings.Count(out.String(), "a <= b") != 1 || !strings.HasSuffix(broken.trouble, "a <= b") {
		t.Errorf("it counts %d, the log has %q, and the status %q", broken.times, &out, broken.trouble)
	}
}
