package node

import "log/slog"

// brokenInvariants tells operators of the failed checks that do not stop a replica.
type brokenInvariants struct {
	log     *slog.Logger
	times   uint64
	trouble string // for status; empty while none has failed
}

// note takes the results of invariant.Unmet, and logs the first failure.
func (b *brokenInvariants) note(times uint64, first string) {
	if b.times = times; times > 0 && b.trouble == "" {
		b.trouble = "it has found a bug in itself, and goes on; save a backup, and report this broken invariant: " + first
		b.log.Error(b.trouble)
	}
}
