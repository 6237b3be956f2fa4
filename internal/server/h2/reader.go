package h2

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A reader is the part of a connection that belongs to whoever reads it.
type reader struct {
	preface   string // what is still expected of it
	partial   []byte // the start of a frame
	broken    bool
	input     arrival.Read  // the latest
	frameAt   time.Duration // when the frame in hand came
	visits    int64         // see visitsPerCall
	ungranted int           // of the connection's window

	holder share.Holder // of the latest call that was not a stranger's
	work   int          // done in this turn

	tableDropped bool // see dropTable

	decoder *hpack.Decoder
	request request // whose headers are arriving, if its stream is not 0
}

// receiveOpening handles what has come with a client's first bytes: as a rule, the rest of the preface and its settings.
// Those then need no turn of the poller, where a crowd would wait twice.
func (c *conn) receiveOpening() (open bool) {
	c.input = arrival.Read{From: arrival.Now(), Last: arrival.Now()}
	opening := make([]byte, openingBytes)
	n := c.raw.TryRead(opening)
	return c.receiveSealed(opening[:n], new([]byte))
}

// park leaves the reading to the poller, if it can.
func (c *conn) park() bool {
	c.mu.Lock() // so that the socket is open, and its removal is still to come
	defer c.mu.Unlock()
	return !c.closed && c.poller.Add(c.raw, c)
}

func (c *conn) mute(muted bool) {
	c.mu.Lock() // so that the descriptor is still this connection's
	defer c.mu.Unlock()
	if !c.closed {
		c.poller.Mute(c.raw, muted)
	}
}

// polled runs on the poller.
func (c *conn) polled(in poll.Input) {
	c.server.reading.RLock()
	defer c.server.reading.RUnlock()
	if len(in.Data) == 0 {
		c.close()
		return
	}
	c.input = in.Arrival
	if c.receiveSealed(in.Data, in.Scratch) && c.turnIsOver() {
		c.unpark()
	}
}

// readBlocking serves a connection that the poller cannot.
func (c *conn) readBlocking() {
	defer c.close()
	for buffer, opened := make([]byte, poll.SipBytes), new([]byte); ; {
		n, err := c.plain.Read(buffer)
		c.input = arrival.Read{}
		if !c.receiveSealed(buffer[:n], opened) || !c.catchUp() || err != nil {
			return
		}
	}
}

// receiveSealed handles bytes as they came from the socket. Opened is scratch space.
func (c *conn) receiveSealed(data []byte, opened *[]byte) (open bool) {
	if c.holder.Tenant != share.Unauthenticated {
		c.work = 0
	}
	plain := data
	if c.secure != nil {
		var err error
		if *opened, err = c.secure.Open((*opened)[:0], data); err != nil {
			c.close()
			return false
		}
		plain = *opened
	}
	c.input.Bytes = len(plain)
	open = c.receive(plain)
	c.work += len(data) / bytesPerWork // afterwards, when a user's first call has been seen
	return open
}

// receive handles some more of the client's bytes, of which it keeps no reference. It never blocks.
// What is left when the turn is over stays in c.partial.
func (c *conn) receive(data []byte) (open bool) {
	if n := min(len(c.preface), len(data)); n > 0 {
		if !strings.HasPrefix(c.preface, string(data[:n])) {
			c.close()
			return false
		}
		c.preface, data = c.preface[n:], data[n:]
		if c.preface == "" {
			defer c.wake() // for our settings, which thus share a packet with the answer to any that have come
		}
	}
	data = c.finishPartial(data)
	owned := len(c.partial) > 0
	if owned {
		data = append(c.partial, data...)
	}
	data = c.handleFrames(data)
	switch {
	case c.broken || len(data) == 0:
		c.partial = nil
	case owned && c.turnIsOver():
		c.partial = data // There may be many turns to come, and each must not cost a copy.
	case owned && len(data) > len(c.partial) && &data[0] == &c.partial[0]:
		c.partial = data // It has only grown, which must not cost a copy for each byte.
	default:
		c.partial = append([]byte(nil), data...)
	}
	c.raw.Sip(c.holder.Tenant == share.Unauthenticated)
	c.runSteps()
	return true
}

// finishPartial handles the frame that the last read cut short, if data completes it. It returns the
// rest of data, which then need not be copied.
func (c *conn) finishPartial(data []byte) (rest []byte) {
	if len(c.partial) < frameHeadBytes {
		return data
	}
	missing := frameBytes(c.partial) - len(c.partial)
	if missing <= 0 || missing > len(data) {
		return data
	}
	c.partial = c.handleFrames(append(c.partial, data[:missing]...))
	return data[missing:]
}

// handleFrames returns what is left of data after its whole frames, or when the turn is over.
func (c *conn) handleFrames(data []byte) (rest []byte) {
	for !c.broken && len(data) >= frameHeadBytes && !c.turnIsOver() {
		n, violation := frameBytes(data), http2.ErrCodeFrameSize
		if n <= frameHeadBytes+maxFrameBytes {
			if n > len(data) {
				break
			}
			c.work += frameWork
			c.frameAt = c.input.Take(n)
			violation, data = c.handle(parseFrame(data[:n])), data[n:]
		}
		if c.broken = violation != http2.ErrCodeNo; c.broken {
			c.fail(violation)
		}
	}
	return data
}

// handle returns ErrCodeNo unless the frame breaks the protocol.
func (c *conn) handle(f frame) http2.ErrCode {
	continues := f.kind == http2.FrameContinuation
	if continues != (c.request.stream != 0) || continues && f.stream != c.request.stream {
		return http2.ErrCodeProtocol
	}
	if continues || f.kind == http2.FrameHeaders {
		if violation := c.decodeHeaders(f); violation != http2.ErrCodeNo || !f.flags.Has(http2.FlagHeadersEndHeaders) {
			return violation
		}
	}
	c.mu.Lock()
	started, violation := c.apply(f)
	if !c.chargeControl() {
		violation = http2.ErrCodeEnhanceYourCalm
	}
	c.mu.Unlock()
	if started != nil {
		started.method.Start(started)
	}
	return violation
}

// apply needs c.mu. It returns the call that the frame has made ready to start, if any.
func (c *conn) apply(f frame) (started *Stream, violation http2.ErrCode) {
	switch f.kind {
	case http2.FrameHeaders, http2.FrameContinuation:
		started, violation = c.applyHeaders(&c.request)
		c.request = request{}
	case http2.FrameData:
		return c.applyData(f)
	case http2.FrameRSTStream:
		violation = c.applyReset(f)
	case http2.FramePriority:
		violation = checkPriority(f)
	case http2.FrameGoAway: // The client will hang up when its calls are over.
		if f.stream != 0 {
			violation = http2.ErrCodeProtocol
		}
	case http2.FrameWindowUpdate:
		violation = c.applyWindowUpdate(f)
	case http2.FrameSettings:
		violation = c.applySettings(f)
	case http2.FramePing:
		violation = c.applyPing(f)
	case http2.FramePushPromise:
		violation = http2.ErrCodeProtocol
	default: // Extensions may be ignored.
	}
	return started, violation
}

func (c *conn) applyReset(f frame) http2.ErrCode {
	if f.stream == c.failoverProbe.stream {
		c.failoverProbe.stream = 0 // A call that was given up does not come back, wherever else its client could go.
	}
	switch s := c.streams[f.stream]; {
	case len(f.payload) != 4:
		return http2.ErrCodeFrameSize
	case c.idle(f.stream):
		return http2.ErrCodeProtocol
	case s != nil:
		s.shut()
	}
	return http2.ErrCodeNo
}

func checkPriority(f frame) http2.ErrCode {
	switch {
	case len(f.payload) != priorityBytes:
		return http2.ErrCodeFrameSize
	case f.stream == 0 || dependsOnItself(f.stream, f.payload):
		return http2.ErrCodeProtocol
	}
	return http2.ErrCodeNo
}

func (c *conn) applyData(f frame) (*Stream, http2.ErrCode) {
	data, ok := f.unpadded()
	if !ok || c.idle(f.stream) {
		return nil, http2.ErrCodeProtocol
	}
	if c.ungranted += len(f.payload); c.ungranted >= connWindow/4 {
		c.control, c.ungranted = appendWords(c.control, http2.FrameWindowUpdate, 0, uint32(c.ungranted)), 0
		c.wakeLocked()
	}
	s := c.streams[f.stream]
	if c.holder.Tenant == share.Unauthenticated && (s == nil || s.over()) {
		// A window's worth may be on its way when a call is refused. More only wastes the strangers' allowance.
		c.wasted += len(f.payload)
		if c.wasted > connWindow {
			return nil, http2.ErrCodeEnhanceYourCalm
		}
	}
	if s == nil {
		if f.stream > c.lastReset && f.stream <= c.lastStream {
			c.reset(f.stream, http2.ErrCodeStreamClosed)
		}
		return nil, http2.ErrCodeNo
	}
	return s.received(data, len(f.payload)-len(data), f.flags.Has(http2.FlagDataEndStream)), http2.ErrCodeNo
}

func (c *conn) applyWindowUpdate(f frame) http2.ErrCode {
	if len(f.payload) != 4 {
		return http2.ErrCodeFrameSize
	}
	increment := int(binary.BigEndian.Uint32(f.payload) & maxWindow)
	switch s := c.streams[f.stream]; {
	case f.stream == 0 && increment == 0, f.stream != 0 && c.idle(f.stream):
		return http2.ErrCodeProtocol
	case f.stream == 0 && c.window > maxWindow-increment:
		return http2.ErrCodeFlowControl
	case f.stream == 0:
		c.window += increment
	case s == nil:
	case increment == 0:
		s.reset(http2.ErrCodeProtocol)
	case s.window > maxWindow-increment:
		s.reset(http2.ErrCodeFlowControl)
	default:
		s.window += increment
		s.schedule()
	}
	if c.maySendData() {
		c.wakeLocked()
	}
	return http2.ErrCodeNo
}

// Changing the streams' windows visits them all. A client earns this many visits with each call.
const visitsPerCall = 256

func (c *conn) applySettings(f frame) http2.ErrCode {
	switch ack := f.flags.Has(http2.FlagSettingsAck); {
	case f.stream != 0:
		return http2.ErrCodeProtocol
	case len(f.payload)%6 != 0 || ack && len(f.payload) > 0:
		return http2.ErrCodeFrameSize
	case ack:
		if c.unacknowledged--; !c.greeted {
			c.endHandshake()
			c.greeted = true
		}
		if c.tableDropped && c.unacknowledged == 0 {
			c.decoder.SetAllowedMaxDynamicTableSize(0)
		}
		return http2.ErrCodeNo
	}
	window, allowsStreams := c.streamWindow, false
	for p := f.payload; len(p) > 0; p = p[6:] {
		setting := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(p)), Val: binary.BigEndian.Uint32(p[2:])}
		if setting.ID == http2.SettingEnablePush {
			c.proxied.Store(true)
		}
		if setting.ID == http2.SettingMaxConcurrentStreams {
			allowsStreams = setting.Val > 0
		}
		if invalid, ok := errors.AsType[http2.ConnectionError](setting.Valid()); ok {
			return http2.ErrCode(invalid)
		}
		if setting.ID == http2.SettingInitialWindowSize {
			window = int(setting.Val)
		}
	}
	if change := window - c.streamWindow; change != 0 {
		if c.streamWindow, c.visits = window, c.visits-int64(len(c.streams)); c.visits < 0 {
			return http2.ErrCodeEnhanceYourCalm
		}
		for _, s := range c.streams {
			if s.window > maxWindow-max(change, 0) {
				return http2.ErrCodeFlowControl
			}
			s.window += change
			s.schedule()
		}
	}
	c.control = appendFrameHead(c.control, http2.FrameSettings, http2.FlagSettingsAck, 0, 0)
	if allowsStreams {
		c.noteProxy()
	}
	c.wakeLocked()
	return http2.ErrCodeNo
}

func (c *conn) applyPing(f frame) http2.ErrCode {
	switch {
	case f.stream != 0:
		return http2.ErrCodeProtocol
	case len(f.payload) != 8:
		return http2.ErrCodeFrameSize
	case !f.flags.Has(http2.FlagPingAck):
		c.control = appendFrame(c.control, http2.FramePing, http2.FlagPingAck, 0, f.payload)
		c.wakeLocked()
	case binary.BigEndian.Uint64(f.payload) == echoPayload:
		c.echoed()
	default:
		c.pingAnswered(binary.BigEndian.Uint64(f.payload))
	}
	return http2.ErrCodeNo
}
