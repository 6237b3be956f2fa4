package api

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// holderField is a string that a LeaseGrantRequest may have beside etcd's fields: the client's name or address.
	holderField = 495
	// bareGrantBytes is the most that etcd's two fields take.
	bareGrantBytes = 22
)

// NameHolder adds a client's address to a grant, unless the client or its relay has named it there.
// Other commands are left alone, as are grants that are malformed or padded. A relay's name for a client on its own machine is completed.
func (c *Command) NameHolder(client net.Addr) {
	if c.Op != Op_OP_LEASE_GRANT || len(c.Body) > SmallFrameBytes || client == nil {
		return
	}
	named, wellFormed := bytesField(c.Body, holderField)
	bare, _ := bytes.CutSuffix(c.Body, holderFieldOf(string(named)))
	if !wellFormed || len(bare) > bareGrantBytes {
		return
	}
	name := client.String()
	if len(named) > 0 {
		relayed, isAddress := parseClient(string(named))
		relay, _ := parseClient(name)
		if !isAddress || SeenFrom(relayed, relay.Addr()) == relayed {
			return
		}
		name = SeenFrom(relayed, relay.Addr()).String()
	}
	c.Body = slices.Concat(bare, holderFieldOf(name))
}

func holderFieldOf(name string) []byte {
	return protowire.AppendString(protowire.AppendTag(nil, holderField, protowire.BytesType), name)
}

// parseClient also takes the address of a client on a Unix socket, which is only a port.
func parseClient(address string) (_ netip.AddrPort, ok bool) {
	host, port, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	number, err := strconv.ParseUint(port, 10, 64)
	return netip.AddrPortFrom(ip, uint16(number)), err == nil && (ip.IsValid() || host == "")
}

// SeenFrom returns the address of a relay's client, for a server that sees the relay at the given host.
// Loopback and Unix sockets would name every machine alike, so they are replaced by that host.
func SeenFrom(client netip.AddrPort, relay netip.Addr) netip.AddrPort {
	if relay.IsValid() && (!client.Addr().IsValid() || client.Addr().IsLoopback() && !relay.IsLoopback()) {
		return netip.AddrPortFrom(relay, client.Port())
	}
	return client
}

// HolderOf returns the client that an encoded grant names. It is that client's or its relay's word, and proves nothing.
func HolderOf(grant []byte) []byte {
	client, _ := bytesField(grant, holderField)
	return client
}
