package rejoin

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A process that is restored with its memory uses its incarnation, its term and its counters a second time. It would take an
// answer to its lost life for its own, so it is not enough that its peers stop counting it (rollback.go). It must end.
//
// So every message says the highest index that its recipient has given the sender as its progress. A process that never
// gave so high an index has been restored. No delay or reordering can cause that, so there are no false alarms.

// heardProcess is the highest index that one process of a peer has given as its progress.
type heardProcess struct{ incarnation, index uint64 }

// heardProcesses has a peer's latest processes, the newest last, since a snapshot may be from before a restart.
type heardProcesses []heardProcess

func (h heardProcesses) find(incarnation uint64) *heardProcess {
	for i := range slices.Backward(h) {
		if h[i].incarnation == incarnation {
			return &h[i]
		}
	}
	return nil
}

func (h *heardProcesses) note(incarnation, index uint64) {
	if known := h.find(incarnation); known != nil {
		known.index = max(known.index, index)
	} else if index > 0 {
		*h = append((*h)[max(0, len(*h)-group.MaxFormerProcesses):], heardProcess{incarnation, index})
	}
}

// Stamp gives a message this process's progress, and what it has heard of the recipient's. The message must name its recipient's incarnation.
func (p *Process) Stamp(peer *group.Peer, m *wire.Message) {
	m.Progress = p.Progress()
	p.sentIndex = max(p.sentIndex, m.Progress.GetIndex())
	if known := p.heard.Of(peer).find(m.ToBoot); known != nil {
		m.HeardIndex = known.index
	}
}

// ShowsRestore reports whether a message is the first to show that this process has been restored.
// If so, the caller must call NoteRestore before it uses the message.
func (p *Process) ShowsRestore(incarnation uint64, m *wire.Message) bool {
	return m.HeardIndex > p.sentIndex && m.ToBoot == incarnation && !p.restored
}

// NoteRestore ends this process's part. If it led, it may have logged other entries than its lost life did, at the same indexes
// and in the same term. Raft would take those for the same, so what is not committed is dropped.
func (p *Process) NoteRestore() Decision {
	p.cfg.Log.Warn("a peer has heard this process get further than it has, so its machine was restored with its memory")
	p.restored, p.standing = true, standing{}
	return Decision{DropUncommitted: true, Unconfirmed: true}
}

// Restored reports whether NoteRestore has been called. The replica must then take no step and no message,
// and be replaced by a new one once its log is synced.
func (p *Process) Restored() bool { return p.restored }
