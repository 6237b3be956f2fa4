//go:build linux

// Package network gives each replica a network namespace on one bridge, and spoils its link.
// The caller must itself be in a private network and mount namespace: then names and addresses
// cannot clash with another lab's, no packet can leave, and all is gone when the processes are.
package network

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/shell"
)

const subnet = "10.213.0."

// A Network is the bridge, on which the caller's clients sit, and its hosts.
type Network struct {
	Hosts []*Host
	// NoFilter says why loss, delay and partitions are not available, or is nil.
	NoFilter error
	netem    bool
}

// A Host is one namespace. Only one goroutine at a time may change it.
type Host struct {
	Addr string
	// Distance delays all that the host sends, even on a healthy link, from the next Set on.
	Distance time.Duration
	// DelayHelper is a command that calls DelayMain. A delay needs it if the kernel has no netem.
	DelayHelper []string

	name, port string // of the namespace, and of its link's end on the bridge
	netem      bool
	link       Link
	line       *delayLine
}

// A Link is the state of a host's connection. The zero value is a healthy one.
type Link struct {
	LossPercent float64       // both ways
	Delay       time.Duration // on what the host sends
	Mbit        float64       // likewise
	Dark        bool          // nothing gets in or out
	MuteTo      []string      // addresses that do not hear this host
	DeafTo      []string      // addresses that this host does not hear
}

// New builds a network of n hosts.
func New(n int) (*Network, error) {
	if err := os.MkdirAll("/run/netns", 0o755); err != nil {
		return nil, err
	}
	if err := unix.Mount("lab", "/run/netns", "tmpfs", 0, ""); err != nil {
		return nil, fmt.Errorf("making /run/netns private: %w", err)
	}
	if err := shell.Lines(`ip link set lo up
		ip link add bridge0 address 02:00:00:00:00:01 type bridge
		ip addr add %s254/24 dev bridge0
		ip link set bridge0 up`, subnet); err != nil {
		return nil, err
	}
	net := &Network{NoFilter: shell.Run("table netdev probe; delete table netdev probe", "nft", "-f", "-")}
	net.netem = shell.Lines("tc qdisc add dev lo root netem delay 1ms\n tc qdisc del dev lo root") == nil
	for i := 1; i <= n; i++ {
		h := &Host{Addr: fmt.Sprint(subnet, i), name: fmt.Sprint("host", i), port: fmt.Sprint("port", i), netem: net.netem}
		if err := shell.Lines(`ip netns add %[1]s
			ip link add %[2]s type veth peer name eth0 netns %[1]s
			ip link set %[2]s master bridge0 up
			ip -n %[1]s addr add %[3]s/24 dev eth0
			ip -n %[1]s link set eth0 up
			ip -n %[1]s link set lo up`, h.name, h.port, h.Addr); err != nil {
			return nil, err
		}
		net.Hosts = append(net.Hosts, h)
	}
	return net, nil
}

// Close stops the delay lines.
func (n *Network) Close() {
	for _, h := range n.Hosts {
		if h.line != nil {
			h.line.close()
		}
	}
}

// Enter is the prefix that runs a command on the host.
func (h *Host) Enter() []string { return []string{"nsenter", "--net=/run/netns/" + h.name} }

// Set changes the link.
func (h *Host) Set(l Link) error {
	old := h.link
	l.Delay += h.Distance
	h.link = l
	var errs []error
	if (l.LossPercent > 0) != (old.LossPercent > 0) {
		// A bad card loses packets of wire size, not the 64 KB ones that veth carries.
		segments := 65535
		if l.LossPercent > 0 {
			segments = 1
		}
		errs = append(errs, shell.Lines("ip link set %s gso_max_segs %d\n ip -n %s link set eth0 gso_max_segs %[2]d", h.port, segments, h.name))
	}
	if l.Delay > 0 && !h.netem {
		if h.line == nil {
			var err error
			if h.line, err = newDelayLine("delay-"+h.name, h.DelayHelper); err != nil {
				return err
			}
		}
		errs = append(errs, h.line.set(l.Delay))
	}
	if shape := h.shaping(l); shape != h.shaping(old) && shape == "" {
		errs = append(errs, shell.Lines("tc -n %s qdisc del dev eth0 root", h.name))
	} else if shape != h.shaping(old) {
		errs = append(errs, shell.Lines("tc -n %s qdisc replace dev eth0 root %s", h.name, shape))
	}
	if rules := h.outbound(l); rules != h.outbound(old) {
		errs = append(errs, filter(nil, h.port, rules))
	}
	if rules := inbound(l); rules != inbound(old) {
		errs = append(errs, filter(h.Enter(), "eth0", rules))
	}
	return errors.Join(errs...)
}

func (h *Host) shaping(l Link) string {
	switch {
	case l.Delay > 0 && h.netem && l.Mbit > 0:
		return fmt.Sprintf("netem limit 100000 delay %dus rate %gmbit", l.Delay.Microseconds(), l.Mbit)
	case l.Delay > 0 && h.netem:
		return fmt.Sprintf("netem limit 100000 delay %dus", l.Delay.Microseconds())
	case l.Mbit > 0:
		return fmt.Sprintf("tbf rate %gmbit burst 128kb latency 200ms", l.Mbit)
	}
	return ""
}

func drops(l Link, field string, addrs []string) (rules string) {
	if l.Dark {
		rules += "meta protocol ip drop\n"
	}
	if len(addrs) > 0 {
		rules += fmt.Sprintf("ip %s { %s } drop\n", field, strings.Join(addrs, ", "))
	}
	if l.LossPercent > 0 {
		rules += fmt.Sprintf("meta protocol ip numgen random mod 10000 <= %d drop\n", max(0, int(l.LossPercent*100)-1))
	}
	return rules
}

func inbound(l Link) string { return drops(l, "saddr", l.DeafTo) }

func (h *Host) outbound(l Link) string {
	rules := drops(l, "daddr", l.MuteTo)
	if l.Delay > 0 && !h.netem {
		rules += fmt.Sprintf("meta protocol ip fwd to \"delay-%s\"\n", h.name)
	}
	return rules
}

// filter replaces the rules for packets arriving at a device. Packets are dropped where they
// arrive, because a drop on the sender's side would be reported to its TCP, which no wire does.
func filter(enter []string, device, rules string) error {
	script := fmt.Sprintf("table netdev %[1]s\n delete table netdev %[1]s\n", device)
	if rules != "" {
		script += fmt.Sprintf("table netdev %[1]s {\n chain in {\n type filter hook ingress device %[1]q priority 0\n %[2]s}\n}\n", device, rules)
	}
	return shell.Run(script, append(enter, "nft", "-f", "-")...)
}
