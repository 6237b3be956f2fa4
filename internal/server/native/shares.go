package native

import (
	"bytes"
	"errors"
	"hash/maphash"
	"net"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// longestPause is the most that a stranger waits for its turn. Rather than wait longer it is hung up on.
	longestPause = 5 * time.Second
	// A frame over api.SmallFrameBytes counts against largeFrameBytes until it has been handled, and must
	// arrive within largeFrameTime. One that has no room is looked at again at least every roomPoll.
	largeFrameBytes = 64 << 20
	largeFrameTime  = 30 * time.Second
	roomPoll        = 256 * time.Millisecond
	// unsentUnit is the unit in which a connection's unsent bytes count against its share. Most never have that many.
	unsentUnit = 4 << 10
	// freeInspectBytes is the largest request for the status that a stranger need not wait for.
	freeInspectBytes = 256
	// loginAllowances is how many allowances there are for logins. Addresses are hashed to them.
	loginAllowances = 1024
)

// A waiting says whether a frame's handler may block.
type waiting uint8

const (
	mustNotWait waiting = iota // on the poller
	mayWait
)

// errMustWait says that a frame has had no effect, and must be handled again where it may wait.
var errMustWait = errors.New("the frame must wait")

// allowances are the time that callers get before they have shown a valid credential.
type allowances struct {
	strangers share.Allowance
	logins    [loginAllowances]share.Allowance
	seed      maphash.Seed
}

func (a *allowances) forLogin(address share.Tenant) *share.Allowance {
	return &a.logins[maphash.Comparable(a.seed, address)%loginAllowances]
}

// TrustRelays names the networks from which only relays connect. It must come before ServeConn.
func (s *Server) TrustRelays(networks []net.IPNet) { s.relays = networks }

// isRelay reports whether the operator has named the client as a relay, by certificate or by address.
func (c *conn) isRelay() bool {
	if c.caller != nil && c.caller.Proxy {
		return true
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	ip := net.ParseIP(host)
	return slices.ContainsFunc(c.server.relays, func(n net.IPNet) bool { return n.Contains(ip) })
}

// identify returns the tenant of a credential from Caller.Credential, and lets the connection's own
// buffers count against it. Once a connection has carried two tenants, they count against its address.
// It runs on the reader.
func (c *conn) identify(credential []byte) share.Tenant {
	tenant := c.server.backend.Tenant(credential, c.address)
	if tenant == share.Unauthenticated {
		return tenant
	}
	if !bytes.Equal(credential, c.proof) || !c.knowsMembers.Load() {
		c.mu.Lock()
		c.proof = append(c.proof[:0], credential...)
		c.tellMembers()
		c.mu.Unlock()
	}
	switch c.owner {
	case tenant, c.address:
	case share.Unauthenticated:
		c.setOwner(tenant)
	default:
		c.setOwner(c.address)
	}
	return tenant
}

func (c *conn) setOwner(tenant share.Tenant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unsent := c.unsentBytes
	c.addUnsent(-unsent)
	c.owner = tenant
	c.addUnsent(unsent)
}

// holder is whom the connection's buffers count against. Any but the reader needs c.mu.
func (c *conn) holder() share.Holder { return share.Holder{Tenant: c.owner, Client: c.number} }

// addUnsent needs c.mu. What is beyond the connection's share is an overdraft, which stops that connection and no other.
func (c *conn) addUnsent(n int) {
	c.unsentBytes += n
	c.server.unsentBytes.Add(int64(n))
	switch owed := c.overdraft(); {
	case owed > 0:
		c.chargedBytes += c.server.unsentRoom.TakeUpTo(c.holder(), owed)
	case owed < 0:
		c.server.unsentRoom.Release(c.holder(), -owed)
		c.chargedBytes += owed
	}
}

// overdraft leaves out overdrawnBytes, which are never charged. It needs c.mu.
func (c *conn) overdraft() int64 {
	return int64(max(c.unsentBytes-c.overdrawnBytes, 0)/unsentUnit*unsentUnit) - c.chargedBytes
}

// withinShare reports whether the connection may have more unsent. It needs c.mu.
func (c *conn) withinShare(moreBytes int) bool {
	return c.overdrawnBytes == 0 && c.overdraft() == 0 && c.server.unsentRoom.Admits(c.holder(), int64(moreBytes))
}

// pace holds back a stranger's frame until the strangers' allowance has paid for it.
func (c *conn) pace(tenant share.Tenant, frameBytes int, w waiting) error {
	if tenant != share.Unauthenticated {
		return nil
	}
	return c.spend(&c.server.allowances.strangers, frameBytes, w)
}

// spend charges a frame to an allowance, and waits for its turn. Nothing is refused here on account of
// a credential, since the backend's view of the users may lag. A relay is exempt, because it paces its
// own clients and one of them must not stop its link. So is a connection that has shown a credential
// which is still valid, since it could do the same harm under that.
func (c *conn) spend(allowance *share.Allowance, frameBytes int, w waiting) error {
	switch {
	case c.relay || c.server.backend.Tenant(c.proof, c.address) != share.Unauthenticated:
		return nil
	case w == mustNotWait && allowance.TrySpend(time.Now(), frameBytes):
		return nil
	case w == mustNotWait:
		return errMustWait
	}
	wait, ok := allowance.SpendWithin(time.Now(), frameBytes, longestPause)
	if !ok {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	c.pause(wait)
	return nil
}

// pause blocks the reader for a while, and reports whether the connection is still open.
func (c *conn) pause(d time.Duration) (open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	over := d <= 0
	if !over {
		timer := time.AfterFunc(d, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			over = true
			c.readable.Signal()
		})
		defer timer.Stop()
	}
	for !over && !c.closed {
		c.readable.Wait()
	}
	return !c.closed
}

// readFrame reads and handles one frame. A large one first waits for room in its connection's share.
// The result is false if the connection has ended.
func (c *conn) readFrame(frames *api.FrameReader) (open bool, violation error) {
	size, err := frames.NextSize()
	if err != nil {
		return false, readFailure(err)
	}
	if size > api.SmallFrameBytes {
		holder, room := c.holder(), int64(min(size, c.server.frameBytes))
		for wait := time.Millisecond; !c.server.frameRoom.Take(holder, room); wait = min(2*wait, roomPoll) {
			if !c.pause(wait) {
				return false, nil
			}
		}
		defer c.server.frameRoom.Release(holder, room)
		_ = c.socket.SetReadDeadline(time.Now().Add(largeFrameTime)) // It fails only if the read will too.
		defer func() { _ = c.socket.SetReadDeadline(time.Time{}) }()
	}
	if size > c.server.frameBytes {
		return c.refuseOversize(frames, size)
	}
	kind, message, err := frames.Next()
	if err != nil {
		return false, readFailure(err)
	}
	c.dateFrame(size)
	violation = c.handle(kind, frames.Keep(message), mayWait)
	return violation == nil, violation
}
