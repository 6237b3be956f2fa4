package native

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

type certifiedConn struct {
	net.Conn
	caller *service.Caller
}

func (c certifiedConn) RemoteAddr() net.Addr {
	return &service.CertifiedAddr{TCPAddr: new(net.TCPAddr), Caller: c.caller}
}

func TestOnlyARelayCountsAsManyClients(t *testing.T) {
	for name, test := range map[string]struct {
		caller *service.Caller
		many   bool
	}{
		"no certificate":       {nil, false},
		"a user's certificate": {&service.Caller{}, false},
		"a relay":              {&service.Caller{Proxy: true}, true},
	} {
		simulate(t, func(r rig) {
			near, far := net.Pipe()
			go r.server.ServeConn(certifiedConn{far, test.caller})
			synctest.Wait()
			p := peer{r, near, api.NewFrameReader(near, api.MaxServerFrameBytes)}
			for origin := range uint32(2) {
				p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Origin: origin + 1, RelayWaitMs: 7}))
			}
			if many := r.calls[0].Client != r.calls[1].Client; many != test.many {
				r.Errorf("%s: two origins count as two clients: %v", name, many)
			}
			if believed := r.calls[0].RelayWait.Milliseconds() == 7; believed != test.many {
				r.Errorf("%s: a wait in a relay is believed: %v", name, believed)
			}
		})
	}
}

// B2450. Such a wait would put off the expiry of every lease, for one slow replica.
func TestAWaitAtAReplicaThatForwardsIsNoWaitInARelay(t *testing.T) {
	simulate(t, func(r rig) {
		near, far := net.Pipe()
		go r.server.ServeMember(1, far)
		synctest.Wait()
		p := peer{r, near, api.NewFrameReader(near, api.MaxServerFrameBytes)}
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{RelayWaitMs: 2000}))
		if wait := r.calls[0].RelayWait; wait != 0 {
			r.Errorf("a wait of %v is believed", wait)
		}
	})
}
