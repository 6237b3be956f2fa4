package node

import (
	"log/slog"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
)

// brokenInvariants tells operators of the failed checks that do not stop a replica.
type brokenInvariants struct {
	trouble string // for status; empty while none has failed
}

// look returns how many have failed, and logs the first.
func (b *brokenInvariants) look(log *slog.Logger) uint64 {
	times, first := invariant.Unmet()
	if times > 0 && b.trouble == "" {
		b.trouble = "it has found a bug in itself, and goes on; save a backup, and report this broken invariant: " + first
		log.Error(b.trouble)
	}
	return times
}
