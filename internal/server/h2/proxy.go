package h2

import "golang.org/x/net/http2"

// A proxy such as HAProxy stops reading a whole connection while one of its streams is blocked. A request that waits
// for our credit then holds up its client's credit for a response, and that response holds up our credit, for ever.
// So a proxy's requests need no credit while there is ample room. They are still charged as they arrive.

const (
	// A proxy's windows are wide below one part in widenPart of Limits.Bytes, and narrow beyond one in narrowPart.
	widenPart, narrowPart = 3, 2
	// proxyConnWindow is added to connWindow, so that a proxy does not wait for that either.
	proxyConnWindow = 1 << 30
)

// A proxyWindow is the size of a connection's stream windows.
type proxyWindow uint8

const (
	notProxy proxyWindow = iota
	narrow
	wide
)

// noteProxy is for a client that would let us open streams. gRPC's libraries allow none, or
// do not say, and a proxy gives the figure that it has for its own clients. It needs c.mu.
func (c *conn) noteProxy() {
	if c.proxyWindow == notProxy {
		c.proxyWindow = narrow
		c.control = appendWords(c.control, http2.FrameWindowUpdate, 0, proxyConnWindow)
		c.fitProxyWindow()
	}
}

// SharesConn reports whether the call came from such a proxy, whose connection has other clients' calls too.
// Unlike Proxied, it is false for gRPC's libraries in every language.
func (s *Stream) SharesConn() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.conn.proxyWindow != notProxy
}

// fitProxyWindow narrows the windows while there is still room for what is on its way. It needs c.mu.
func (c *conn) fitProxyWindow() {
	limits := &c.server.limits
	switch {
	case c.proxyWindow == narrow && limits.Bytes.Total() < limits.Bytes.Capacity()/widenPart:
		c.proxyWindow = wide
		c.changeSetting(http2.SettingInitialWindowSize, limits.wideWindow())
		c.wakeLocked()
	case c.proxyWindow == wide && limits.Bytes.Total() > limits.Bytes.Capacity()/narrowPart:
		c.proxyWindow = narrow
		c.changeSetting(http2.SettingInitialWindowSize, requestWindow)
		c.wakeLocked()
	}
}

// changeSetting has a setting go with the next write. It needs c.mu.
func (c *conn) changeSetting(id http2.SettingID, value int) {
	c.unacknowledged++
	c.control = appendSettings(c.control, http2.Setting{ID: id, Val: uint32(value)})
}

// wideWindow holds any request.
func (l *Limits) wideWindow() int { return MessageHeadBytes + l.MessageBytes }

// mostUnread is Limits.mostUnread for this connection's windows. It needs c.mu.
func (c *conn) mostUnread() int {
	limits := &c.server.limits
	if c.proxyWindow == notProxy {
		return limits.mostUnread()
	}
	return limits.mostUnread() + limits.wideWindow()
}
