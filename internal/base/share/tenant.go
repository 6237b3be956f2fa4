// Package share divides limits among the callers that compete for them, so that whoever exhausts
// a limit hurts only themselves. It reads no clock, and a Ledger takes no lock, so a replica's core
// can use it too.
package share

import (
	"encoding/binary"
	"net"
	"net/netip"
)

// A Party is who a call counts against: a user, an address where there are no users, or strangers.
// The zero Party is the process itself, and callers on Unix sockets while there are no users.
type Tenant uint64

// Strangers are all the callers without a valid credential, while authentication is on.
const Unauthenticated Tenant = 1

// The top two bits of a Party keep the kinds apart.
const (
	userKind Tenant = (iota + 1) << 62
	ipv4Kind
	ipv6Kind
)

// User returns the tenant of the user with an ID.
func User(id uint32) Tenant { return userKind | Tenant(id) }

// IsUser reports whether p came from User.
func (p Tenant) IsUser() bool { return p&ipv6Kind == userKind }

// UserID undoes User. It is 0 for any other tenant.
func (p Tenant) UserID() uint32 {
	if !p.IsUser() {
		return 0
	}
	return uint32(p)
}

// Address returns the tenant of a connection's remote address. An IPv6 host can choose freely among
// the addresses of its network, so only the network counts.
func Address(remote net.Addr) Tenant {
	tcp, ok := remote.(interface{ AddrPort() netip.AddrPort })
	if !ok {
		return 0
	}
	ip := tcp.AddrPort().Addr().Unmap()
	raw := ip.As16()
	if ip.Is4() {
		return ipv4Kind | Tenant(binary.BigEndian.Uint32(raw[12:]))
	}
	return ipv6Kind | Tenant(binary.BigEndian.Uint64(raw[:8]))
}

// A Holder is one client of a tenant: usually a connection. Clients only subdivide their tenant's
// share, so a tenant gains nothing by claiming to have many.
type Holder struct {
	Tenant Tenant
	Client uint64
}
