package peer

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// packetOverhead is the most memory that Linux charges a TCP packet beyond its data: a buffer of 1 KiB for the headers, and the sk_buff.
	packetOverhead = 1024 + 256
	// sentBytesOffset is the place of tx_bytes in struct rtnl_link_stats64.
	sentBytesOffset = 24
)

// deviceTowards returns the index of the network device by which packets leave for an address.
// It is zero if they stay on this machine, or if the kernel does not say.
func deviceTowards(to netip.Addr) uint32 {
	address := to.Unmap().AsSlice()
	request := make([]byte, unix.SizeofRtMsg)
	request[0] = unix.AF_INET6
	if to.Unmap().Is4() {
		request[0] = unix.AF_INET
	}
	request[1] = byte(8 * len(address))
	request = binary.NativeEndian.AppendUint16(request, uint16(unix.SizeofRtAttr+len(address)))
	request = binary.NativeEndian.AppendUint16(request, unix.RTA_DST)
	var kernel rtnetlink
	defer kernel.close()
	reply, ok := kernel.ask(unix.RTM_GETROUTE, append(request, address...))
	var route unix.RtMsg
	if _, err := binary.Decode(reply.Data, binary.NativeEndian, &route); !ok || err != nil || route.Type != unix.RTN_UNICAST {
		return 0
	}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&reply)
	for _, a := range attributes {
		if a.Attr.Type == unix.RTA_OIF {
			return binary.NativeEndian.Uint32(a.Value)
		}
	}
	return 0
}

// deviceSent returns how many bytes a device has ever sent, with their headers, for all processes.
func (k *rtnetlink) deviceSent(device uint32) (bytes uint64, ok bool) {
	request := binary.NativeEndian.AppendUint32(make([]byte, 4), device) // struct if_stats_msg
	request = binary.NativeEndian.AppendUint32(request, 1)               // Only IFLA_STATS_LINK_64.
	reply, ok := k.ask(unix.RTM_GETSTATS, request)
	at := len(request) + unix.SizeofRtAttr + sentBytesOffset
	if !ok || len(reply.Data) < at+8 {
		return 0, false
	}
	return binary.NativeEndian.Uint64(reply.Data[at:]), true
}

// An rtnetlink asks the kernel about routes and devices. It keeps its socket, since opening one costs more than a request.
// The zero value is ready, and must be closed.
type rtnetlink struct {
	socket *int
	buffer [1024]byte
}

func (k *rtnetlink) close() {
	if k.socket != nil {
		_ = unix.Close(*k.socket)
		k.socket = nil
	}
}

// ask makes one request, which the kernel has answered by the time that it is written. The reply lasts until the next request.
//
// The write may wait for the kernel's routing lock, although the socket is non-blocking. So it must be an ordinary
// system call: the runtime cannot stop a thread that is in a raw one, and the next collection would stop all others.
func (k *rtnetlink) ask(kind uint16, body []byte) (reply syscall.NetlinkMessage, ok bool) {
	if k.socket == nil {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
		if err != nil {
			return reply, false
		}
		k.socket = &fd
	}
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: unix.NLM_F_REQUEST}
	request, _ := binary.Append(k.buffer[:0], binary.NativeEndian, header)
	_, _ = unix.Write(*k.socket, append(request, body...)) // If it fails, so does the read.
	n, err := unix.Read(*k.socket, k.buffer[:])
	if err != nil {
		k.close() // so that a late reply is not taken for the next one
		return reply, false
	}
	replies, err := syscall.ParseNetlinkMessage(k.buffer[:n])
	if err != nil || len(replies) == 0 || replies[0].Header.Type == unix.NLMSG_ERROR {
		return reply, false
	}
	return replies[0], true
}
