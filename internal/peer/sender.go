package peer

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

const (
	// longBytes is the size from which a message goes in parts, unless the path is known to be wide.
	longBytes = 32 << 10
	// Nothing passes more than backlogBytes of other messages, since probes must show a link that cannot carry its load.
	backlogBytes = 256 << 10
)

// A sender writes one lane's messages to one connection. They keep their order, except that some may pass a long one.
type sender struct {
	link   *link
	lane   wire.Lane
	owner  *egress.Link
	outbox *queue.Queue[*wire.Message]
	limit  int // of outbox, and of held

	working sync.Mutex // Its goroutine holds this, except while it has nothing to send.
	packets packetCounter
	traffic *traffic
	taken   []*wire.Message // by tryWrite, for its memory
	sealed  []byte          // likewise
	buffer  []byte          // frames that have yet to be written
	class   linkowner.Class // of the latest of those
	// held are the messages that came during a long one, and may not pass it.
	held      []*wire.Message
	heldBytes int
}

// send writes a lane's messages to l, until it fails or ctx ends. It stops between frames unless it fails.
func (t *Transport) send(ctx context.Context, l *link, to *route, lane wire.Lane) error {
	s := &sender{link: l, lane: lane, owner: t.uplink.owner, outbox: to.lanes[lane], limit: laneBytes[lane], traffic: &to.traffic}
	s.packets = packetCounter{total: &to.packets[lane], socket: l.raw}
	if l.raw != nil {
		s.packets.last, _ = readCounts(l.raw)
	}
	if lane == wire.Bulk && l.raw != nil {
		keepUnsentShort(l.raw)
	}
	if lane != wire.Control {
		defer t.uplink.watch(l, to.id, lane)()
	}
	s.working.Lock()
	to.senders[lane].Store(s)
	defer to.senders[lane].Store(nil)
	var messages []*wire.Message
	for ctx.Err() == nil {
		if len(s.held) > 0 {
			messages, s.held, s.heldBytes = s.held, nil, 0
		} else if err := s.rest(ctx); err != nil {
			return err
		} else {
			messages = s.outbox.Take(messages)
		}
		if err := s.write(ctx, messages); err != nil {
			return err
		}
		clear(messages)
	}
	return nil
}

// rest awaits messages, and meanwhile lets tryWrite send them.
func (s *sender) rest(ctx context.Context) error {
	s.working.Unlock()
	defer s.working.Lock()
	return s.await(ctx, nil, nil)
}

// await returns once there may be messages, or opened has a value, or ctx has ended. It fails if stuck comes first.
func (s *sender) await(ctx context.Context, opened <-chan struct{}, stuck <-chan time.Time) error {
	select {
	case <-s.link.ended:
		return net.ErrClosed
	case <-stuck:
		return os.ErrDeadlineExceeded
	case <-ctx.Done():
	case <-s.outbox.Urgent():
	case <-opened:
	}
	return nil
}

// write sends messages as far as the first that goes in parts, and holds the rest.
func (s *sender) write(ctx context.Context, messages []*wire.Message) error {
	for i, m := range messages {
		start := len(s.buffer)
		s.class = linkowner.ClassOf(s.lane, m)
		s.buffer = s.link.appendFrame(s.buffer, m)
		encoded := s.link.messageOf(s.buffer[start:])
		paced := m.Piece != nil // by its receiver's credit
		if len(encoded) >= longBytes && !paced && !s.link.flow.isWide() {
			s.buffer = s.buffer[:start:start]
			s.passOrHold(messages[i+1:])
			return s.writeParts(ctx, encoded)
		}
		s.link.flow.sentWhole(len(encoded))
		if len(s.buffer) < writeBytes {
			continue
		}
		if err := s.flush(); err != nil {
			return err
		}
	}
	return s.flush()
}

// writeParts sends a long message as its flow allows, and between its parts all that may pass it.
//
// It gives the connection up if acknowledgements stop. Probes would go on passing, so the link would seem sound
// to both ends, while appends and forwarded writes were held for ever.
func (s *sender) writeParts(ctx context.Context, encoded []byte) error {
	patience := stuckTimeout + s.link.roundTrip
	stuck := time.NewTimer(patience)
	defer stuck.Stop()
	var acknowledged uint64
	s.link.flow.begin()
	s.buffer = s.link.appendHeader(s.buffer, beginFrame, len(encoded))
	for len(encoded) > 0 && ctx.Err() == nil {
		bytes := s.link.flow.take(len(encoded))
		if bytes > 0 {
			s.buffer = s.link.appendPart(s.buffer, encoded[:bytes])
			encoded = encoded[bytes:]
		}
		if err := s.flush(); err != nil {
			return err
		}
		if bytes > 0 {
			continue
		}
		if delivered, _ := s.link.flow.progress(); delivered != acknowledged {
			acknowledged = delivered
			stuck.Reset(patience)
		}
		if err := s.await(ctx, s.link.flow.opened, stuck.C); err != nil {
			return err
		}
		s.passOrHold(s.outbox.Take(nil))
	}
	return nil
}

func (s *sender) passOrHold(messages []*wire.Message) {
	for _, m := range messages {
		switch {
		case mayPass(m) && s.heldBytes < backlogBytes:
			s.buffer = s.link.appendFrame(s.buffer, m)
		case s.heldBytes < s.limit:
			s.held = append(s.held, m)
			s.heldBytes += queuedBytes(m)
		}
	}
}

// mayPass is true of signs of life, acknowledgements and the rounds of reads. Any other message would be taken,
// if it came early, for a sign that the ones before it were lost.
func mayPass(m *wire.Message) bool {
	if m.Detour != nil {
		return mayPass(m.Detour.Message)
	}
	isAppend := raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgApp
	return !isAppend && m.Forward == nil && m.Copy == nil && m.Piece == nil && m.Padding == nil
}

func (s *sender) flush() error {
	if len(s.buffer) == 0 {
		return nil
	}
	err := s.writeInTurn(s.buffer)
	s.traffic.sentBytes.Add(uint64(len(s.buffer)))
	s.buffer = s.buffer[:0]
	if cap(s.buffer) > 8*writeBytes {
		s.buffer = nil
	}
	if s.link.raw != nil {
		s.packets.update(time.Now())
	}
	return err
}

// writeInTurn writes whole frames, in the pieces that the link's owner allows.
func (s *sender) writeInTurn(frames []byte) error {
	s.link.writing.Lock()
	defer s.link.writing.Unlock()
	for len(frames) > 0 {
		piece := s.owner.Take(s.class, len(frames))
		if _, err := s.link.stream.Write(frames[:piece]); err != nil {
			return err
		}
		frames = frames[piece:]
	}
	return nil
}
