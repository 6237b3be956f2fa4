package native

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestWithAuthenticationOnAUserCannotPoseAsARelay(t *testing.T) {
	for _, named := range []bool{false, true} {
		simulate(t, func(r rig) {
			near, far := net.Pipe()
			go r.server.ServeConn(certifiedConn{far, &service.Caller{Proxy: named}})
			synctest.Wait()
			p := peer{r, near, nil}
			isListed := func() bool {
				p.write(api.AppendFrame(nil, api.Kind_KIND_PING, &api.Request{Relay: &api.RelayReport{Name: "r", Starved: true}}))
				return len(r.server.Relays()) > 0
			}
			if !isListed() {
				r.Error("a relay is not listed while authentication is off")
			}
			r.mu.Lock()
			r.status.AuthEnabled = true
			r.mu.Unlock()
			token := api.Token{User: 1, Expires: time.Now().Add(time.Hour).Unix()}
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Credential: []byte(token.String())}}))
			if listed := isListed(); listed != named {
				r.Errorf("named as a relay: %v; listed: %v", named, listed)
			}
		})
	}
}
