package peer

import (
	"net"
	"net/netip"
	"testing"
)

func TestADeviceCountsWhatItSends(t *testing.T) {
	const loopback, size = 1, 30_000 // Linux gives it the first index in every namespace.
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	var kernel rtnetlink
	defer kernel.close()
	before, _ := kernel.deviceSent(loopback)
	if _, err := socket.WriteTo(make([]byte, size), socket.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	if after, ok := kernel.deviceSent(loopback); !ok || after < before+size {
		t.Errorf("the count went from %d to %d, and ok is %v", before, after, ok)
	}
	if _, ok := kernel.deviceSent(1 << 30); ok {
		t.Error("a device that does not exist has a count")
	}
}

func TestAPeerOnThisMachineUsesNoLink(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "::ffff:127.0.0.1", "::1"} {
		if device := deviceTowards(netip.MustParseAddr(address)); device != 0 {
			t.Errorf("%s is reached by device %d", address, device)
		}
	}
}

func BenchmarkDeviceSent(b *testing.B) {
	var kernel rtnetlink
	defer kernel.close()
	for b.Loop() {
		kernel.deviceSent(1)
	}
}
