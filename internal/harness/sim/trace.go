package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A logTap takes a replica's log, counts its lines as paths reached, and traces them.
type logTap struct{ m *Machine }

func (logTap) Enabled(_ context.Context, l slog.Level) bool { return l >= slog.LevelInfo }
func (t logTap) WithAttrs([]slog.Attr) slog.Handler         { return t }
func (t logTap) WithGroup(string) slog.Handler              { return t }

func (t logTap) Handle(_ context.Context, r slog.Record) error {
	c, path, line := t.m.c, r.Message, r.Message
	for a := range r.Attrs {
		if a.Key == "resource" || a.Key == "fault" || a.Value.Kind() == slog.KindBool {
			path += ", " + a.String()
		}
		line += " " + a.String()
	}
	if c.Reached[path]++; r.Level == slog.LevelInfo && r.Message != "checkpoint written" {
		c.eventful = t.m
	}
	c.trace(t.m.name, "%s", line)
	if c.forked && strings.Contains(line, "aside") {
		return nil // it rightly tells of two histories
	}
	if t.m.rightlyUntraced(line) {
		return nil
	}
	if c.Reached[chunkDamaged] > 0 && strings.Contains(line, "bad checksum") {
		return nil
	}
	// A copy that fails the store's own checks is made again, which would hide the bug.
	if (r.Level >= slog.LevelError || strings.Contains(line, store.ErrCorrupt.Error()) || strings.Contains(line, "differs from the leader's")) && !t.m.tainted {
		c.fail("no divergence", "%s logged: %s", t.m.name, line)
	}
	return nil
}

// summary describes a message without its bulk.
func summary(m *wire.Message) string {
	switch r, p := m.Raft, m.Piece; {
	case r != nil:
		return fmt.Sprintf("%v term %d after %d/%d +%d commit %d reject %v unanimous %v",
			raftpb.MessageType(r.Type), r.Term, r.Index, r.LogTerm, len(r.Entries), r.Commit, r.Reject, r.Unanimous)
	case p != nil:
		return fmt.Sprintf("piece %d.%d %v marker %v term %d after %d/%d +%d, %d bytes of state", p.Fetch, p.Number, p.End, p.Marker, p.Term, p.After, p.AfterTerm, len(p.Entries), len(p.Chunk))
	case m.Detour != nil:
		return fmt.Sprintf("from %x to %x: %s", m.Detour.From, m.Detour.To, summary(m.Detour.Message))
	case m.Padding != nil:
		return fmt.Sprintf("%d bytes of padding", len(m.Padding.Data))
	case m.Copy != nil:
		return fmt.Sprintf("copy of batch %d from %x", m.Copy.Number, m.Copy.Incarnation)
	case m.Forward != nil:
		return fmt.Sprintf("batch %d of %d", forwarded(m).GetNumber(), forwarded(m).Calls())
	}
	return m.String()
}

// forwarded returns the batch that a message forwards, or nil.
func forwarded(m *wire.Message) *wire.Batch { return wire.EncodedBatch(m.Forward).Decode() }
