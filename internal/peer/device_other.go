//go:build !linux

package peer

import "net/netip"

const packetOverhead = 0

func deviceTowards(netip.Addr) uint32 { return 0 }

type rtnetlink struct{}

func (*rtnetlink) close() {}

func (*rtnetlink) deviceSent(uint32) (bytes uint64, ok bool) { return 0, false }
