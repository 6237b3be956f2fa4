package sim

import (
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// logReader returns the replica's Config.ReadLog. A read takes as long as a sync.
func (p *process) logReader() func(wal.Span, func([]*raftpb.Entry, int64, error)) {
	reader := p.files.Log.NewReader()
	return func(span wal.Span, done func([]*raftpb.Entry, int64, error)) {
		var fromDisk int64
		takes := p.Fsync
		if p.LogUncached {
			fromDisk = int64(span.Bytes)
			takes += p.throttleDelay(fromDisk)
		}
		p.onDisk(max(takes, p.readsHungUntil-p.c.now), &p.logHungUntil, func() {
			entries, err := reader.Read(span)
			if p.c.cfg.UnreadableLogs {
				entries, err = nil, syscall.EIO
			}
			if err == nil {
				p.c.Reached["entries read from the disk for a peer"]++
			}
			p.post(input{do: func(time.Duration) { done(entries, fromDisk, err) }})
		})
	}
}

// scrubber returns the replica's Config.Scrub. Damage must have a cause.
func (p *process) scrubber() func(int, func(bool, string)) {
	files := p.files.NewScrubber()
	return func(bytes int, done func(bool, string)) {
		p.onDisk(max(p.Fsync+p.throttleDelay(int64(bytes)), p.readsHungUntil-p.c.now), &p.filesHungUntil, func() {
			ended, damage := files.Check(bytes)
			if damage != "" {
				p.c.Reached["damage found while running"]++
				if p.flips == 0 {
					p.c.fail(damageCheck, "%s: %q", p.name, damage)
				}
			}
			p.post(input{do: func(time.Duration) { done(ended, damage) }})
		})
	}
}
