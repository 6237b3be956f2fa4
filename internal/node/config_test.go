package node

import (
	"net"
	"testing"
)

type listenerAt struct {
	net.Listener
	ip string
}

func (l listenerAt) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.ip)} }

func TestAForgottenListenFlagIsNoticed(t *testing.T) {
	for _, c := range []struct {
		listens, called string
		noticed         bool
	}{
		{"127.0.0.1", "http://10.0.0.6:2380", true},
		{"::1", "https://f.example:2380", true},
		{"127.0.0.1", "http://localhost:2380", false},
		{"127.0.0.1", "http://127.0.0.1:9999", false},
		{"0.0.0.0", "http://10.0.0.6:2380", false},
	} {
		if got := outOfReach([]string{c.called}, []net.Listener{listenerAt{ip: c.listens}}); (got != "") != c.noticed {
			t.Errorf("listening on %s and called at %s: got %q", c.listens, c.called, got)
		}
	}
}

func TestStrayCommasMakeNoOtherCluster(t *testing.T) {
	tidy := withFlags(t, "a=http://a:1,b=http://b:1", DefaultToken)
	untidy := withFlags(t, ",a=http://a:1,, \nb=http://b:1,\n", DefaultToken)
	if tidy.flags.id != untidy.flags.id {
		t.Errorf("got %v, want %v", untidy.flags.roster, tidy.flags.roster)
	}
}
