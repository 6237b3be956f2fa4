package service

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// MaxAddressBytes is the size of an IPv6 address and a port, in binary.
const MaxAddressBytes = 18

// A Sender is where a call came from. It is decoded only when somebody wants to know.
type Sender struct {
	remote  net.Addr
	relayed [MaxAddressBytes]byte
	length  uint8 // of that
}

// SenderAt takes a connection's remote address, and api.Request's relayed_for, which it does not keep.
func SenderAt(remote net.Addr, relayedFor []byte) Sender {
	s := Sender{remote: remote}
	if len(relayedFor) <= MaxAddressBytes {
		s.length = uint8(copy(s.relayed[:], relayedFor))
	}
	return s
}

// For returns the same connection, relaying for another client.
func (s *Sender) For(relayedFor []byte) Sender { return SenderAt(s.remote, relayedFor) }

// SenderOf returns where a watch stream came from, which is zero unless its sink has a method Sender to say.
func SenderOf(sink WatchSink) *Sender {
	if s, ok := sink.(interface{ Sender() Sender }); ok {
		return new(s.Sender())
	}
	return new(Sender)
}

// IsClient is false for the process itself.
func (s *Sender) IsClient() bool { return s.remote != nil }

// Addresses returns the client's, and that of the relay on whose word that is, if any. A client on a Unix socket has only a port.
// A client on its relay's own machine has that machine's address.
func (s *Sender) Addresses() (client netip.AddrPort, relay netip.Addr) {
	var remote netip.AddrPort
	if tcp, ok := s.remote.(interface{ AddrPort() netip.AddrPort }); ok {
		remote = tcp.AddrPort()
	}
	host := remote.Addr().Unmap().WithZone("")
	if s.length > 0 && client.UnmarshalBinary(s.relayed[:s.length]) == nil {
		return api.SeenFrom(client, host), host
	}
	return netip.AddrPortFrom(host, remote.Port()), netip.Addr{}
}

// AppendClient appends what a relay sends as relayed_for.
func (s *Sender) AppendClient(b []byte) []byte {
	if s.IsClient() {
		client, _ := s.Addresses()
		b, _ = client.AppendBinary(b) // It never fails.
	}
	return b
}

// An Expense is what one call took of a replica.
type Expense struct {
	Took          time.Duration // from when the loop took it
	ResponseBytes int
	Cost          int64 // at the store, beyond what is in proportion to the request
	Failed        bool  // the outcome is not Final
	Err           error // the answer's
}

// A Recorder is told of each call just before its Done, on the replica's loop. It must be brief, and keep no part of the call.
type Recorder interface {
	Record(*Call, Expense)
}

// An ActivityReporter is a Backend that can say what it has lately done, and for whom. The caller must be known to be root.
type ActivityReporter interface {
	Activity(ctx context.Context, credential []byte, request *api.ActivityRequest) (*api.Activity, error)
}
